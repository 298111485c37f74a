# Bug 112: a cold cluster leaves queries unanswered (open)

**Found by** the chaos runs of [fleet-recovery](fleet-recovery.md) and [quorum-leases](quorum-leases.md). [The row's other fault](bug-112-slow-source-counts-as-hung.md) is fixed.

**Symptom.** `old-coordinator-disk`, as a cold cluster's first fault, left keys unanswered for 2.2 s (limit 1 s). Repetitions on a busy machine:

| Cores | Runs | Longest wait of that fault alone | Longest lapse of a lease |
|---|---|---|---|
| 4 | 7 | 0.2 to 0.4 s | 71 ms |
| 2 | 2 | 0.2 and 3.2 s | 397 ms in the first; 1 ms during the second's wait |

**Cause.** Not the leases: during the wait of 3.2 s, the workers answered direct readers within 150 ms. The pipelined connections of the Java clients got no timely answers, also long before the fault.
In a run on 4 cores, most of their queries timed out for the first 15 s. One worker was sampled, and its threads for slow views ran for the last part of that time and never afterwards.
So a cold view probably counts as slow. A connection's reads then pass through the `ReadPool` one at a time, each waits for a core, and later ones queue behind them until `SlowViewDetector` has seen up to 1,000 fast reads or 10 s.

**Fix.** None was tried. An allowance for cold reads would let a slow view delay an event loop, and the cause is not proved.

**Test.** `SlowViewDetectorTest.ignoresTheFirstReadsOfAColdWorker`, as an expected failure, shows only the classification.
