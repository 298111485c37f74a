# Bug 249: a deleted row returns on a worker that loads the table after its tombstone was compacted (open)

Found by an independent tester (a model), with `compacted_tombstone_revives_table_row.py`. A table's topic got a partition, and a key's tombstone went there, while its old row stayed in the former one.
After `delete.retention.ms`, a worker that joined answered with the old row, and the others with none.

**Cause.** Compaction works within a partition, so it removes the tombstone and keeps the row. A running copy remembers the tombstone, and a new one cannot see it.

**Why no reader of the topic can fix it.** Take two histories. In both, key A has a row in partition 0, and then partition 1 is added. In the first, A is deleted. In the second, a key B that has no row is deleted.
After compaction, both topics have the same records and the same offsets. A has no row in the first, and must have one in the second. So a job that starts then, or that was stopped for the tombstone's lifetime, is wrong in one of them.

| Option | Why it was not taken |
|---|---|
| Ignore a record outside its key's present partition | It deletes every row that was not written again after the partition was added, and Keyflow does not know the producer's partitioner |
| Let running copies drop the tombstone when Kafka does | The workers then agree, but the row returns on all of them |
| Keep such tombstones in the checkpoints | It would fix the tester's case, in which a copy has seen the tombstone. Tables have no part in checkpoints, so it needs a new format at feature level 2 and a bound on its size. It was not built |

**Workaround.** After adding partitions, write each key's tombstone to its former partition too.

**Test.** `DataflowTableTest.newWorkerLacksARowWhoseTombstoneInAnotherPartitionWasCompacted`, an expected failure.
