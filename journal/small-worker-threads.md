# The threads of a small worker

A worker with 2,000 scans/s and 300 queries/s took 113 ms of CPU time per second in 538 wake-ups, against a floor of about 28. The targets for `peyto` were 75 ms/s and 250 MB per worker.
**The changes below save about 5% on a quiet machine and 10% on a contended one, so both are missed.** They were not measured on a fleet.

## Changes

Six such workers of one cluster on four shared EPYC vCPUs, with the two-hop exchange, without TLS or the ahead-of-time cache. Two had the old behavior and four the new, at the same time.
Each change affects other threads. Ranges cover the workers and two samples, in ms/s.

| Change | Threads | Before | After |
|---|---|---|---|
| Tasks find the shared thread even if they start before the exchange. Since 67a8cb17 they never had | Source, exchange and keyed task | 49-53 | 43-49, with 110 fewer wake-ups |
| A grant is applied without streams | Heartbeats | 5.6-6.5 | 5.2-5.7 |
| The view watchdog samples only after a read has blocked; beside six busy loops | Watchdog | 5.3-6.0, in 42-48 wake-ups | 0-1.4, in 0-11 |

The watchdog had taken every long read for a possibly blocked one, so it polled exactly when cores were scarce. A thread's count of voluntary context switches separates blocking from preemption and stolen time.
On idle cores it did not run before either. With the two-hop exchange, only the keyed task moves to the shared thread.

| Not chosen | Result |
|---|---|
| Compact object headers with a young generation of 32 MB | 10 MB less of about 300; CPU time within the noise |
| Backups on the exchange's thread | Not built. It would save at most 29 wake-ups, about 1 ms/s by calculation, and a seed would delay records |
| The memory monitor, the call supervisor and the event log on another thread | Not built. Together they take 1.5 ms/s in 7 wake-ups |

## What separates the figure from the floor

The plan was one thread for all data and no polling. The profile does not support it: the cost is code that runs with cold caches after each wait, and it is flat.

| Threads | Percent of a worker | Largest part |
|---|---|---|
| Queries | 37 | One wake-up per query. The view itself is 6% of the thread; the rest is system calls, Netty, the witness and the checks |
| Source | 12 | The fetch, 27%; decoding is 16% |
| Compilers | 13 | Falls after the first minutes |
| Exchange | 9 | Netty's writes and reads |
| Keyed task | 8 | Snapshots at barriers, 50%; the records are 16% |
| Backups and uploads | 9 | Applying and compressing blocks |
| Control | 5 | Its poll, 42% |
| Heartbeats | 5 | `sendto`, 35% |

So the cost follows the number of rounds, barriers, heartbeats and queries per process, and fewer of the first three cost freshness or recovery time. Not tried: confining each worker of a machine to one core while it is steady,
so that its code stays in that core's cache. It needs an otherwise idle machine to measure.

With 10 MB of state and the cache, a worker had 321 MB resident and a PSS of 256: the cache's shared pages 85, the heap 78, `malloc` memory about 50, the state pool 36, and compiled code and libraries about 40.
250 MB resident would need most of the heap's 40 MB young generation and of the pool's reserve.

## One worker per machine

That removes the cost per process: three workers took 0.76 cores and 1.8 GB for a load that took 24 workers 2.34 cores and 7.5 GB, in one run each. The question was whether the default of one source task and one keyed task
per two cores wastes much at such a low load. Four workers of one cluster on overloaded cores, each with 10,000 scans/s from 8 partitions; two samples, in ms/s:

| Source and keyed tasks | Source | Keyed | Exchange | Sum |
|---|---|---|---|---|
| 4 and 4, the default for 8 cores | 50, 48 | 41, 41 | 32, 34 | 123, 123 |
| 1 and 4 | 25, 27 | 41, 42 | 29, 31 | 95, 100 |
| 1 and 1 | 26, 27 | 32, 33 | 31, 31 | 88, 90 |
| 1 and 1, with the shared thread | 25, 26 | 32, 22 | 27, 39 | 84, 87 |

Each source task has its own fetches, which is most of the difference. The defaults stay, because the tasks also bound the rate of a replay and a backlog, which was not measured with fewer.
The next step is to give all of a worker's partitions to one source task while they are light, and to spread them in a backlog.
