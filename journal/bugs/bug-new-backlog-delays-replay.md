# Bug: a backlog behind a slow function delayed a fallback's replay

**Found by** a tester (a model), after the fix of [bug 112](bug-112-slow-source-counts-as-hung.md).

**Symptom.** With a `map` of 2 ms and a backlog of 10,000 records in each of 12 partitions, a fallback refused all keys for over 60 s. Status named a partition at offset 0 that had to reach 195, or one that had already passed that offset.

**Cause.** The Kafka reader delivers one partition's whole fetch before the next. A task preferred the splits that it had to replay only after a queue's worth of bytes of new input, which takes minutes at that rate.

**Fix.** After 1 s, a task reads only the splits that it must replay, if another of its splits is over 1 s behind. It reads all again when its own replay ends. Its wait reason names a split that it must replay, while there is one.

**Cost.** In such a replay, one seek for each split that reaches its offset. A task that has ended its replay still reports its backlog as a wait reason, beside the others' reasons.

**Test.** `DataflowCatchUpTest.replaysASplitBeforeTheSlowBacklogOfAnother`.

**Rerun.** The tester's case refused keys for 7.6 s, on 4 cores.
