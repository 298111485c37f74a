# Bug: a restore served before it had repeated a confirmed replay

**Found by** two independent testers (models), on real processes.

**Symptom.** After a saved replay of 50,000 rejected events, the restore of an earlier savepoint answered 396 with a `lag_ms` of 43.

**Cause.** The positions that a recovery must regain (R2) omitted the replay position, and `ReplayTask` always sent the catch-up marker at once. A fallback had the same gap.

**Fix.** The replay position keeps the lost one, limited to what the logged replays reach. The task sends the marker only there.

**Cost.** Such a recovery refuses queries until the replay has been read again. If its object is corrupt, that lasts until `keyflow restore --skip-missing-input`. Manifests have two more optional fields.

**Test.** `RejectedRecordReplayTest.catchesUpOnlyAfterTheReplaysOfALostCheckpoint` and `ReplayPositionsTest`.

**Rerun.** The first answers had 50,000 and, in the second tester's case, all 401 events. A fallback was not run on real processes.
