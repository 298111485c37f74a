# Bug: commands missed the records of a restore that had just ended

**Found by** a tester (a model), on real processes.

**Symptom.** After a move with 3,000,000 rejected records, `rejected list` showed none for 10 to 25 s, and `rejected replay --all` exited with 0 without replaying any.

**Cause.** The records are output of the imported checkpoint, which the leader stores while the job runs. The commands selected only stored records.

**Fix.** `list`, `replay` and `delete` wait for that output. After 30 s they fail, before they change anything.

**Test.** `RestoredRecordsTest.commandsWaitUntilTheKeptRecordsAreStored`.

**Rerun.** `list` waited 6 s and showed a record, and `replay --all` replayed all 3,000,000.
