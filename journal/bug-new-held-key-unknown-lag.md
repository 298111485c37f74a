# Bug new: a key held after a recovery gave later stages a lag of decades (partly open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** All nodes restarted, and the replay held a key for an invalid event. Every key of the next stage then had a `lag_ms` of 57 years.

**Cause.** A key that was held before its task knew the time of its input stored 0, which later stages took for the Unix epoch.

**Fix.** Such a key gets the time up to which the restored checkpoint had read its splits, including those that had never caught up. A handoff keeps a task's previous time.

**Open** (`held-key-unknown-lag`). If an earlier stage had held keys or due timers in that checkpoint, or 0.2.0 wrote it, the event can be older than the checkpoint, which does not say by how much. The key then still stores 0, a true but useless bound. It takes three stages to show.

**Test.** `DataflowFallbackClockTest.reportsTheLagBehindAHeldKeyAfterAFallback` fails without the fix. `reportsTheLagOfAHeldEventThatTheNextStageHoldsAfterARecovery` is the expected failure.

**Rerun.** After a restart of all nodes, `lag_ms` was 19,397 for an event of 18.1 s, and 1.8e12 without the fix.
