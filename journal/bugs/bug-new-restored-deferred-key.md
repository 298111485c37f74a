# Bug new: a second recovery during a fallback ended every worker

**Found by** an independent tester (a model), on real processes. It was a regression of [the replay under recorded clocks](bug-new-fallback-revives-expired-key.md).

**Symptom.** A checkpoint completed while keys were deferred, and a recovery restored it. The workers exited with a `NullPointerException` at the end of the replay.

**Cause.** A restored deferred key was both waiting and scheduled, so it was released twice. The test of that case stalled a partition only after its last record, so its replay had ended before the checkpoint.

**Fix.** Such a key only waits. **Cost.** None.

**Test.** `DataflowFallbackClockTest.repeatsEveryExpiryAfterARecoveryDuringTheReplay` now takes the partition offline and asserts that the replay is unfinished. All its seeds failed without the fix.

**Rerun.** `second_recovery_with_deferred_keys.py` passed.
