# Bug: A file that might be a copy stopped event time

Found by an independent tester (a model). One file with only a header stopped all windows and expiry. It was never released.

**Cause.** The fix of bug 67 leaves it unassigned, and that of bug 50 waits for every unassigned split.

**Fix.** A split that is a prefix of an assigned one holds nothing back.

**Cost.** One comparison for each change of that file.

**Test.** `DataflowLatenessTest.doesNotWaitForAnUnassignedCopyOfAnAssignedSplit`, `JsonLinesSourceTest`.

**Rerun.** The case passes on real processes.
