# Bug: a savepoint of 0.2.0 revived a replay that it had applied

**Found by** a tester (a model), on real processes.

**Symptom.** After a lost log, the restore of such a savepoint listed an applied record as `rejected`, and `replay --all` counted it twice.

**Cause.** The savepoint has no list of records, so the restore kept all that the cluster knew, also those of finished replays.

**Fix.** Replayed and held records are listed as `ambiguous`.

**Cost.** An operator decides about them.

**Test.** `RestoredRecordsTest.keepsTheRecordsBeforeAnotherClustersSavepointThatHasNoList`. In the tester's case, `replay --all` now skips the record and exits with 1, which the script takes for an error of its own.
