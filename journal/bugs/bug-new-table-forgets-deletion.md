# Bug new: Rows that retention deleted during a broker fault stayed in a table

Found by an independent tester (a model). Events saw a deleted row after the fault had ended.

**Cause.** `TableLoader.startRefresh` stored the new start offsets, but removed rows only after a request that could fail.

**Fix.** It removes them first.

**Cost.** None.

**Test.** `DataflowTableTest.dropsARowThatRetentionHasDeletedWhileEndOffsetsWereUnavailable`, which failed without the fix.

**Rerun.** The case passes on real processes.
