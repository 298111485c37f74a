# Bug: a restore dropped records that compaction had removed

**Found by** a tester (a model), on real processes.

**Symptom.** After a savepoint, one event is rejected and one is held, and compaction removes both from the topic. Restoring the savepoint made the first unreplayable and dropped the second, without notice.

**Cause.** A restore took every offset from a partition's start on as read again.

**Fix.** The restore fetches the offset of each held, rejected and replayed record, and keeps the records that are gone. One is ambiguous if an earlier restore can have given it to the restored state. An empty fetch response never counts as a removal.

The first version had two gaps. It looked only at topics that seemed compacted, and missed one whose policy had been changed to `delete`; now it looks at all. And compaction could remove a record between the restore and the job's reading of it; now the records that a compacted topic still has are listed as ambiguous.

The model test then found a repetition (seed 2382). A kept record was replayed and failed again, its topic was recreated, and the checkpoint that had kept it was restored. That repeated the replay and also kept the second failure, which is now ambiguous. This was not run on real processes.

**Cost.** While the job is stopped, a restore asks for each topic's `cleanup.policy`, makes one fetch from each partition of an uncompacted topic and up to one for each record, and scans the replaced checkpoint if that can have held events. With a compacted topic, or without DescribeConfigs, it always scans it, lists each record that the job rejects, holds or applies again as ambiguous too, and needs `--skip-missing-input` if that checkpoint is damaged. None of this was timed. `PositionVerifier` has two new default methods.

**Limits.** Events that were applied without a failure are lost if compaction removes them before they are read again, as any unread input is. Set-aside output and timers' events have no origin to fetch. They are kept if the topic counts as compacted or a record is missing, and otherwise become unreplayable, together with the state that produced them.

**Tests.** `RestoredRecordsTest.keepsTheRecordsAndHeldEventsThatCompactionHasRemoved` was the expected failure, and `listsRecordsAsAmbiguousIfCompactionCanPrecedeTheirReading` shows the second gap. `RestoredRecordsModelTest.keepsEachEventOfACompactedTopicOnce` checks random series for losses and repetitions, and `BrokerFaultTest.findsCompactedOffsetsBetweenAndWithinBatches` the lookup.

**Rerun.** On real processes, two restores listed each removed record once, and a replay gave exact counts. So did they after the policy was changed to `delete`, with the first gap after 200 kB. Records that were compacted between the restore and their reading were listed as ambiguous. The first version lost the held event in both cases.
