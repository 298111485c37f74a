# Costs that grow with the workers

## Problem

A review had calculated that heartbeats, the leader's steps and each worker's routes and tables would make a recovery take 1.5 s at 2,000 workers. No fleet of that size was available.

## Method

`ScaleMeasurement` charges each simulated task its real running time. [Performance](../docs/performance.md#where-the-design-ends) has the results. One process holds all workers, so the leader's data is seldom in a cache, which overstates its costs.

The first version used the elapsed time, and showed recoveries of 2 s at 2,000 workers. That was one task of 2.5 s, evidently an allocation stall of the simulator's own collector. A long task is now charged only its CPU time.

## What the profile showed

| Suspected | Found | Change |
|---|---|---|
| `WorkerNotifier` | 17% of the leader's steps. Half of that counted the backups again, and the rest built two messages per worker every 50 ms | One shared message, and a count that lasts until the checkpoint changes |
| Not suspected: the longest renewal gap, and the backup plans | 11% and 9%, as scans in every step | At most every 50 ms between log entries |
| `CheckpointDifferences` | 2% | None |
| `LocationTables` | 44% of a worker's control thread at 2,000 workers, of which two thirds was a regular expression that checked each host twice | A loop |
| `WorkerRoutes`, `SplitCatalog` | 11% and 3% of that thread, which needs 2-8 ms in all for a recovery. The routes are built in the preview | None |

Together, the leader's control thread went from 37% to 29% busy at 1,000 workers, in one run each at the same time. Other changes lie between those commits. The recoveries did not change: 0.34-0.38 s before, and 0.34-0.39 s after.
What remains is spread over about 30 components that each visit all workers in about 50 steps a second. Removing it would need components that react to changes instead of comparing levels, which is not worth their risk below 2,000 workers.

## Two attempts for one machine

At 2,000 workers, three of five losses took 0.77 to 1.29 s, because the first attempt evicted only some of the machine's 20 workers. The others were not suspected yet.
In one case their probes were late, as the leader's own long tasks do not count as silence. In two they were evicted after the timeout of a paused process; a probe that was accepted just before the loss would explain that, but it was not confirmed.

Now a lost machine makes suspects of all its workers that have shown no sign of being reachable since the first unanswered probe. Five of five losses then took one attempt.
Starting their probes earlier was tried first, and dropped because it does not cover the second case.
