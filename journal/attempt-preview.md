# Preparing a recovery on a suspicion

A machine's loss on `peyto` may cost 5,000 queries. The lost keys take about 850. The survivors get 58 queries per millisecond, and a query may take 100 ms, so their keys may be
unavailable for about 170 ms, the clients' retries included. On 56 workers they were for 180-237 ms without the retries.

## The limit

The attempt starts 310 ms after the lost machine's earliest last heartbeat, and its leases come 368 ms after the latest one, which is 60 to 110 ms later. Nothing is gained below that.
The work itself is small. A worker undoes and replays about half a second of input, or 1,100 scans, which take 10 ms at the cost on `dense`.

Eight workers share eight cores and recover at once, so the duration is about one worker's CPU time, over all its threads. In a first loss, that was 148 ms:

| Thread | C2 | C1 | Control | Queries | Keyed | Source | Shuffle | Transfer | Others |
|---|---|---|---|---|---|---|---|---|---|
| ms | 43 | 20 | 19 | 18 | 11 | 11 | 8 | 6 | 12 |

Local figures come from 8 workers in 4 namespaces with Peyto's load per worker, on a host that was 2 to 7 times oversubscribed. They count from the attempt's start until the last worker had caught up.
Elapsed times varied twofold there, and a longer window also contains more background work. **Unless a count is given, each figure is one loss.**

## Changes

| Change | Before | After | Conditions |
|---|---|---|---|
| A preview builds the assignment, the routes, the split numbers and the location table | `launch_ms` median 13-16 and maximum 34-63 with 56 workers; median 60-111 with 1,000 | Median 4-5 and maximum 32-36 with 200 | Fleet, 2 or 3 attempts each. The later run also had the trap limits and the AOT cache on every machine |
| The preview and the prefetch of lost splits | 148 ms of CPU time; slowest `backlog_read_ms` 125 | 136 ms; 76 | Local. The suspicion's 150 ms cost 64 ms of CPU time instead of 24. The two were not timed separately |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | About 80 deoptimized sites; 148 ms of CPU time | 7 sites; 103 ms | Local, before the other changes |
| The same, with `small-worker.jvm`'s lower inlining | 91 and 82 ms | 74 and 77 ms | Local, alternating. The threads other than compilers cost 2-9% more in the steady state |
| No lambdas in `Promotion`, and fewer on its path | Control thread 15 ms | 9-10 ms | Local, 2 and 4 losses. Linking call sites had been 12 of the 52 ms outside the compilers |
| Queries wait for up to 300 ms instead of being refused | Query thread 10-13 ms | 7 ms | Local, 4 losses and 1 |

The wait is meant for the clients. On 200 workers, two losses had 6,500 and 4,000 late queries, where the workers' times explain 4,200 and 2,200. The slowest query ended 80-100 ms after the last worker was ready.
A refused query costs its client a watch, a push and a second request. The price of the wait is that a table request behind a waiting query on the same connection waits too.

Not timed by themselves: plans precede the leader's events and log lines; registrations share one log entry, where each batch used to make every worker rebuild its table; no statistics are sampled for 300 ms;
and `CatchUpGate` is told when the lag drops, instead of polling every 5 ms.

With 1,000 scripted workers and compiled code, the leader plans and previews in 22 ms, once per machine instead of once per suspect. After the eviction is due, it needs 3 ms to propose, 3 ms to apply and 7 ms to build the plans, without TLS and sockets.

## Wrong guesses and rejected options

- [An earlier entry](cold-path.md) says that fetching ahead saves only a transfer. It also saves the decoding, if the result goes into the replay buffer.
- [Another](recovery-time.md) found the trap limits useless. That recovery replayed 10 s of input, so the speed of compiled code mattered more than its loss.
- The undo looked slow, at 30-100 ms. It takes 1.5 ms of CPU time; the rest was waiting for a core.
- A second reader for the prefetch would not pause the task's own splits, but doubles the connections to Kafka. The pause is limited to 150 ms instead.
- A survivor could end its replay without a fetch, since no earlier answer had more than it has in memory. That weakens R2, and the fetch overlaps with the restore anyway.
- Building the next epoch's channels on the preview too would save under 1 ms.

## `dense` misses its targets

A cluster's first loss, on an otherwise idle machine of 32 cores, without an AOT cache or the trap limits. The runs alternated, and all were valid.

| | c92d8e4 | d0047ada |
|---|---|---|
| Recovery time, s | 0.48, 0.42, 0.47 | 0.55, 0.49, 0.46 |
| Queries not good | 10,571, 9,658, 9,440 | 11,145, 8,597, 7,612 |
| Attempt started after, ms | 270, 298, 313 | 319, 315, 295 |
| From then until all had caught up, ms | 197, 179, 188 | 167, 136, 131 |

The replay ends about 45 ms sooner, but the recovery time is no better. The attempts started later, partly because the probe timeout is 10 ms longer, and the slowest query ended 52-82 ms
after the last worker had caught up, against 17-54 ms. The cause was not traced. One candidate is that table requests now wait behind queries on the few connections of `dense`.
The largest phase is the rollback, at 37-81 ms. Not tried here: the trap limits.

## Other faults

One local run with replicated topics on 3 brokers, without the trap limits and before queries waited:

| Fault | Last worker caught up after | Recovery time |
|---|---|---|
| SIGKILL, with a survivor on the machine | 0.29 s | 0.29 s |
| A lasting pause | 1.18 s | 1.11 s |
| A machine and the leader | 0.51 s | 0.43 s |
| A machine and a broker | 1.36 s, by R2's timeout | 9.72 s. A producer's longest wait for Kafka's own failover was 9.52 s |

## What remains

On 200 workers, nine in ten had their state within 46-52 ms of their plan, and all then waited for one that was ready 83-127 ms after the attempt's start. With 1,000 workers, the largest phase is the detection, at 490 ms.
