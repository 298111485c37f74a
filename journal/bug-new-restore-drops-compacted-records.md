# Bug: a restore dropped records that compaction had removed

**Found by** a tester (a model), on real processes.

**Symptom.** After a savepoint, one event is rejected and one is held, and compaction removes both from the topic. Restoring the savepoint made the first unreplayable and dropped the second, without notice.

**Cause.** A restore took every offset from a partition's start on as read again.

**Fix.** If a partition can have been compacted, the restore fetches the offset of each held, rejected and replayed record, and keeps the records that are gone. One is ambiguous if an earlier restore can have given it to the restored state. An empty fetch response never counts as a removal.

**Cost.** A restore asks for each topic's `cleanup.policy`, and makes one fetch from each partition of an uncompacted topic. With a compacted topic, or without DescribeConfigs, it also reads the replaced checkpoint while the job is stopped, lists records without an origin as ambiguous, and needs `--skip-missing-input` if that checkpoint is damaged. None of this was timed. `PositionVerifier` has two new default methods.

**Limits.** Compaction between the restore and the job's reading of the offset still drops the record. So does an earlier compaction of a topic whose policy is now `delete`, if the first fetch has no gap. Neither has a test.

**Tests.** `RestoredRecordsTest.keepsTheRecordsAndHeldEventsThatCompactionHasRemoved` was the expected failure. `RestoredRecordsModelTest.keepsEachEventOfACompactedTopicOnce` checks random series for losses and repetitions, and `BrokerFaultTest.findsCompactedOffsetsBetweenAndWithinBatches` the lookup.

**Rerun.** On real processes, two restores of a savepoint listed each record once, and a replay gave exact counts. So did two empty restores after the policy was changed to `delete`.
