# Bug new: `rejected set-aside` returned before most of its events were stored

**Found by** a tester (a model), on real processes, in two of two runs. Release 0.2.0 has it too.

**Symptom.** With 20 failing events on each of 200 keys, `set-aside` and then `replay --all` exited with 0, and applied about 1,000 of 4,000 events. None was lost.

**Cause.** `HeldEventRecords` waited only for each key's first event before it took its checkpoint. It did the same for the records behind one that blocks a partition.

**Fix.** It then polls the tasks for the events and offsets that are still rejected if they fail (`ACTION_COUNT_UNRESOLVED`). After 30 s without progress, the outcome is pending.

**Test.** `HeldEventRecordsTest.takesItsCheckpointAfterTheEventsBehindTheSelectedOnes`, `HeldKeysTest.countsTheItemsBehindARejectedEventUntilTheyAreResolved` and `DataflowSourceFailureTest`.

**Rerun.** On real processes, all 4,000 events were listed and applied, in two of two runs. Source records were checked only in the unit test.
