# Bug 112: two chaos faults exceed their limits (open)

Found by [fleet-recovery](fleet-recovery.md) and [quorum-leases](quorum-leases.md). All runs below had 4 cores on a busy machine.

| Fault | Version | Longest wait | Observation |
|---|---|---|---|
| `kill-worker-under-backlog` (seed 1) | 0.2.0 | 6.6 and 1.3 s | Four more attempts after the first kill |
| The same (seed 270109) | 0.2.1 | 4.7 and 4.5 s | Four and three more attempts |
| `old-coordinator-disk` (seed 270109) | 0.2.1 | 2.2 and 0.1 s | The first was the cold cluster's first fault |

The further attempts are fallbacks, each for "a task that has been hung", with a stall that keeps growing across attempts. The fault delays each record in a source function.
The likely cause is that a source task finishes a whole poll before it counts as progressing or rolls back, which exceeds the 2 s of `recovery.unhealthy-timeout` in a chaos run.

No fix was tried, and there is no test. The second fault is not diagnosed.
