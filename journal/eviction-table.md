# One table for evictions

## Problem

`EvictionPolicy` and `PauseTimeouts` had grown by one case for each bug: 385 lines that mixed observation, state and decisions, with 11 constants. Further timeouts were in `HealthMonitor` and `Rebalancer`.
Three known issues were consequences of single cases. All machines shared one adaptive timeout, which a few bad machines raised from 340 to 530 ms, and a formula gave 1,000 workers 550 ms.

## Decision

`SuspectMonitor` gathers facts, and `EvictionTable` maps them to a delay. Each suspect has a time at which it is due, and may veto the attempt. The waits are multiples of two settings, with the same defaults as before.
Each machine has its own adaptive timeouts. The price is that each machine's first long gap can cost a rollback, where one machine's gap used to protect all.

| Issue | Options | Chosen |
|---|---|---|
| A third pause in a minute waited 10 s | A higher count, which moves the problem; no guard; a guard for pauses that begin soon after a recovery, which adds a case of 10 s; counting evicted workers as silent | The last. The leader already waits while most workers are silent, and now also when most have just left |
| Workers that reach only the leader left half at a time | The leader relays their heartbeats to the followers; evict all | Evict all, if the followers confirm it and the rest can hold the state. Without the store, the followers' evidence keeps the timeout running between attempts |
| A worker that was slow from its start stayed during a backlog | A higher limit on its machine's utilization, which only moves it; the measured wait for a core | The wait. A worker that is slow without waiting is not slowed by saturation |

Writing the vetoes as one rule showed a missing one. A machine that paused or froze briefly was evicted together with a lost one, and if it held that one's backups, the recovery needed the store.
Now an eviction that needs the store waits for every suspect's own timeout. That delays a true double loss by at most one heartbeat interval, or by the longer timeout of a noisy machine.

## Size

The packages `health`, `attempt` and `liveness` had 5,762 lines. The table and the simpler detectors, joins and plans removed 455, and the timeouts per machine and [keeping machines out](degraded-machines.md#keeping-them-out) added 449.
About 100 more went to `Membership`, `WorkerSession` and `HandoffController`. So the code for availability is not smaller. The largest candidate that remains is the rule for slow workers, whose five durations were tuned on fleets and cannot be simplified without one.

## Heartbeats at 1,000 workers

Leases had lapsed in 62 of 240 seconds on a fleet, and the coordinators' one heartbeat thread was the suspect. One process ran that thread against synthetic workers over loopback, on 4 cores of a busy machine, three times each.
It then stopped the thread for 250 ms, five times in each run.

| Version | Workers | CPU ms per second | Longest time without a grant after a stop | Stops with lapsed leases |
|---|---|---|---|---|
| Unchanged | 1,000 | 282, 299, 296 | 298-308 ms | 0 of 15 |
| Answers only a worker's newest waiting heartbeat | 1,000 | 313, 316, 313 | 322-346 ms | 0 of 15 |
| Unchanged | 2,000 | 506, 521, 541 | 299-396 ms | 3 of 15 |
| Answers only the newest | 2,000 | 576, 585, 608 | 329-358 ms | 2 of 15 |

**A wrong guess:** skipping old heartbeats should shorten the catch-up. But an old heartbeat extends a lease too, and reading the whole queue first delays every reply. It was dropped.
Over half of the time is in the kernel, and the rest had no hot spot. A second thread was not built: at 1,000 workers one has three times the capacity, and two would double the exposure to a descheduled core.
The fleet's lapses are more likely stalls of the workers' own machines, which are now drained. That is not measured. With `net.core.rmem_max` at Linux's default, and not the 4 MiB of these runs, a stop also loses heartbeats.

Four joins in succession had been cancelled, because any suspect cancelled one, and each retry tolerated only one more worker of a machine that had 20. Now only machines count that have been silent for 500 ms and are not degraded, beyond one in 20.

## Saturated cores

| Issue | Cause | Change | In the simulation |
|---|---|---|---|
| A restart served late | The input of the outage was queued ahead of the catch-up markers | A backlog of over 10 s waits for them | 4.9 s from the attempt to serving, then 1.4 s. Ending the poll at the catch-up offset did not help, because other workers' input was ahead |
| A new worker could not answer | The warm-up had a fixed duration, but compilation follows calls | It continues until 10,000 queries have run | No key waits for over 1 s; before, 12 s |
| Expired reads delayed all later ones | A worker answers in order | After an expiry, the client sends 32 reads at a time, the newest first, and raises that with each timely answer | Over half of the fifth second's reads are answered; before, none |

A tester (a model) repeated two on 4 saturated cores. Two cold joins refused keys for 0.5 and 0.4 s. In four cold starts of workers and clients together, the first 3 s of reads still took 1 to 4.2 s, as did those of a plain RESP client, so that is compilation and not the client's queue.
The restart was not repeated. Its JVMs' start and its election had taken 36 of 52 s.
