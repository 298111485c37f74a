# Bug: a restore with millions of rejected records filled the leader's heap

**Found by** a tester (a model), on real processes. It was a regression of keeping records in restores.

**Symptom.** A savepoint with 3,000,000 rejected records was restored after the cluster had got a new ID. The leader filled its heap of 1 GiB and lost its leadership, and the command failed after more than two minutes.

**Cause.** `KeptRecords` had boxed entries in six collections for each record, 486 bytes in all, and `RepeatedRejections` a set for each replayed one.

**Fix.** The counts are bits and arrays beside the sorted digests, and only an origin with several records gets a set.

**Cost and limits.** The job is still stopped while the restore parses the records, up to six times. The heap still has objects for each record that has failed again after a replay or a restore if its input is skipped, and for each replayed line of a skipped file.

**Test.** `RestoredRecordsTest.restoreNeedsLittleHeapForEachRecord`.

**Rerun.** After a move, the restore kept all 3,000,000 records without a full collection. It refused queries for 208 s, with all nodes, Kafka and the store on 4 cores.
