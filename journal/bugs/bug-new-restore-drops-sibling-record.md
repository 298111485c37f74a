# Bug: a restore dropped a sibling stage's rejected record

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Two stages rejected one source record, and only the first was listed after the restore.

**Cause:** Any later record of the origin in another stage was taken for the result of a replay.

**Fix:** Only a stage downstream of the replayed record, in the job's graph, is.

**Cost and limits:** None.

**Test:** `RestoredRecordsTest.keepsASiblingStagesRecordButNotAReplayThatAnUpgradedStageRejected`. The tester's case passed on real processes, in one run.
