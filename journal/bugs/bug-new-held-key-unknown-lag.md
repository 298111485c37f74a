# Bug new: a key held after a recovery gave later stages a lag of decades (partly open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** All nodes restarted, and the replay held a key for an invalid event. Every key of the next stage then had a `lag_ms` of 57 years.

**Cause.** A key that was held before its task knew the time of its input stored 0, which later stages took for the Unix epoch.

**Fix.** Such a key gets the time up to which the restored checkpoint had read its splits, including those that had never caught up. A handoff keeps a task's previous time.

An event that an earlier stage had held can be older than the checkpoint. So each stage's `snapshot_times` have the time of its oldest held key, which limits that of all later stages. That costs 8 bytes in each barrier of a stage with held keys.

**Open** (`held-key-unknown-lag`). A checkpoint of 0.2.0 has no such time, so a key that a middle stage holds just after the upgrade still stores 0, a true but useless bound. Using the checkpoint's time would understate the lag. The true time is in the state of other workers, and a task can get their events before it has heard from all of them.

**Test.** `DataflowFallbackClockTest.reportsTheLagBehindAHeldKeyAfterAFallback` and `reportsTheLagOfAHeldEventThatTheNextStageHoldsAfterARecovery` fail without the fix. `reportsTheLagOfAHeldEventThatTheNextStageHoldsAfterAnUpgrade` is the expected failure.

**Rerun.** After a restart of all nodes, `lag_ms` was 19,397 for an event of 18.1 s, and 1.8e12 without the fix. With three stages it was 17,533 for events of 17.8 s, and 1.8e12 without the stored time.
