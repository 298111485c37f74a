# Asynchronous calls

**Problem.** A function that called a service of 50 ms had to block its task. A cluster peaked at 99 calls a second, and all keys went stale.
The target was 2,000 a second without an effect on other keys, with each key's order, no wait at a barrier, and each result applied once.

## Where pending events live

| Option | Verdict |
|---|---|
| Drain the calls at each barrier | Barriers come every 250 ms, and one slow call would delay all checkpoints. Not built |
| A list state and timers, in a function of `keyflow-api` | It would need its own copies of what held events have: origin and offset, conversion in a deployment, the operator's commands, and the limits on later stages' watermark and lag. Not built |
| **Held entries.** Every event is held on arrival, and `HeldKeys` applies it once its result is there, as it does after the load of a cold key | Kept. The only format change is the input time in each event, so that a key that is never empty still advances the later stages |

`CallScheduler` has all that is volatile, and knows events only by key and sequence number. A completion names its attempt, and reaches the task through a queue and a wake-up.
A rollback or a deployment discards all calls, and a handoff only those of the moving key groups. Cancellations run on the blocking executor, because they invoke the job's callbacks.

## Decisions

- **A key's calls run concurrently.** One at a time gives a key 20 calls a second at 50 ms, and a hot key would then fill the limit and pause the job. A fixed limit per key lets a few keys with a hanging first call take the whole capacity.
  So a key gets a further call only while it has fewer than the further calls of all keys leave free: n such keys take n / (n + 1).
- **The oldest event goes first.** With turns among keys, a hot key would fall behind in a backlog, and with it the watermark.
- **A backoff keeps its capacity.** That limits the rate at which an outage turns pending keys into held or rejected ones.
- **Backpressure is the pause request of held events.** Withholding credit would hold up the barrier behind the records.
- **A null result fails.** Dropping it would silently lose the event of a lookup that returns null by mistake.
- **Warm-ups make no calls.** They would send 50,000 old events to a real service from each worker. The price is that a deployment does not test the stages behind the calls.
- **A fallback does not wait for the calls beyond a second.** The catch-up marker has no time limit, so a backlog or an outage of the service would refuse the queries of all stages. Only the replay marker waits.

## What was wrong at first

| Found by | Fault | Fix |
|---|---|---|
| Reading `AnswerChecker` | Pending events were excepted from a position like held ones, so a read with `after` could lack an earlier record's result | The offsets end before the first pending event |
| Seed 4,000,000,059 | A call for input from before a recovery failed after its task had caught up. Timers wait for a held key only during a catch-up, so a later timeout overtook the event | `TimerGate` counts the catch-up until its calls have ended |
| A bounded backfill with a lost worker (`InputRangeScenarioTest`) | Until a source has passed an end of a new split, its time is an estimate: first its start, then the records' timestamps, of which a wrong one raises it again. Pending events kept such times, so `lag_ms` was too low after the confirmation | A decrease of the input's time lowers the stored times, which alone did not fix the run, and an unconfirmed time never raises them |
| Seed 4,000,002,277, one of 800 | A first backlog arrived before the sources had reported any time. Its events kept the attempt's initial time, and `lag_ms` was too low | Until the input's first confirmed time, a key counts from the least timestamp so far. Doing so in every epoch would overstate the lag of old event times at each handoff |
| A heap histogram in an outage | 300,000 pending keys took about 380 bytes of heap each, outside every limit | Each counts 1 KiB towards `worker.held-events-size` |
| The same run | A lag of 86 s had no wait reason | `CALLS_DELAYED` |

Seeds 4,000,000,028 and 4,000,000,052 never served with `source.serve-while-behind: false`, because the simulated service stayed slow after the other faults had ended: the remaining workers completed 128 and 151 calls a second, less than the input.
The service now recovers with the other faults.

## Measurements

Kafka, one coordinator, two workers, the producer and the service shared 4 cores of a busy machine. The input was 20,000 events a second over a million keys, 5% of them on five keys.
All went to a stage without calls, and some also through `mapAsync` to a counter. The four cases ran in turn, three times for 10 s, after a minute of warm-up. All counts were exact.

| Calls of 50 ms | Workers' cores | From a send to its answer in the other stage: p50; p99 of each run, ms | Query p99, ms | Replicated checkpoint p50, ms |
|---|---|---|---|---|
| None | 0.49, 0.43, 0.46 | 41; 48, 53, 48 | 2.2, 4.6, 4.5 | 18, 17, 21 |
| 2,000/s, a timer | 0.65, 0.62, 0.60 | 41; 52, 58, 66 | 3.5, 4.2, 4.5 | 19, 23, 20 |
| 2,000/s, `HttpClient` | 1.18, 1.29, 1.24 | 41; 53, 77, 65 | 2.9, 5.2, 5.3 | 20, 25, 27 |
| 20,000/s, a timer | 1.05, 0.87, 0.88 | 41; 61, 70, 55 | 4.6, 4.5, 4.1 | 26, 25, 22 |

A call costs about 80 µs at 2,000 a second and 20 to 30 µs at 20,000, with its timer, its shuffles and the counter. The JDK's HTTP client adds about 310 µs.
In the first 25 s of new JVMs, 20,000 calls a second saturated the cores: the other stage's p99 was 253 ms, and the counter's lag 2 to 3.5 s.

With a service that let all new calls time out for 100 s under 20,000 events a second, up to 409 MB were pending (before keys counted towards the limit). The other stage stayed at 41 ms (p99 76 to 94),
replicated checkpoints took 25 to 33 ms (p99 up to 372), and the backlog was gone about 30 s after the service had returned.

**Not built.** After an outage, held keys wait for their own retry, for up to a minute. A shorter delay would send a failing service more calls than the input has events.
