# Bug new: A transaction marker made a table unreadable

Found by an independent tester (a model). With a writer that starts a transaction before it commits the previous one, no event was applied. It was never released.

**Cause.** `PartitionInspector.findCommittedEnd` took every marker behind an open transaction for committed rows.

**Fix.** A marker counts only if it commits records that the open transaction hides.

**Cost.** None.

**Test.** `KafkaSourceIT.writtenEndIncludesOnlyAMarkerThatCommitsAHiddenRecord`.

**Rerun.** The test failed without the fix. Both cases pass on real processes.
