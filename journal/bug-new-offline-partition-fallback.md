# Bug: an offline partition does not prevent an early fallback (open: `offline-partition-fallback`)

**Found by** a developer (a model), by reading, and shown in the simulation. It is the remainder of [an earlier fix](bug-new-early-fallback-without-source.md).

**Symptom.** A partition goes offline, and its reader pauses together with its backup before it reports that. The leader falls back after 3.2 s instead of 10 s, and keys are refused until the partition can be replayed.

**Cause.** `PauseTimeouts` relies on a listing of the splits and on the readers' reports. Neither shows that partition.

**Why it is open.** The leader would have to probe each partition of the paused workers, which was not tried. Waiting 10 s for every paused reader would undo the fix of bug 104.

**Test.** `PausedWorkerScenarioTest.waitsForPausedCopiesThatIncludeTheReaderOfAnOfflinePartition`, an expected failure. Its control, with an outage that was reported before the pause, passes.
