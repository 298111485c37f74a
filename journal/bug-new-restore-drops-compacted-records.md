# Bug: a restore drops records that compaction has removed (open: `restore-drops-compacted-records`)

**Found by** a tester (a model), on real processes.

**Symptom.** After a savepoint, one event is rejected and one is held, and compaction removes both from the topic. Restoring the savepoint makes the first unreplayable and drops the second, without notice.

**Cause.** A restore takes every offset from a partition's start on as read again.

**Why it is open.** There was no time for an attempt. A fix has to read each such record's offset from the source, or learn that the topic is compacted.

**Test.** `RestoredRecordsTest.keepsTheRecordsAndHeldEventsThatCompactionHasRemoved`, an expected failure.
