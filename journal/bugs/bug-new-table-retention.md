# Bug: Workers kept different table rows after retention

Found by an independent tester (a model). A restarted worker lacked rows that a running one had.

**Cause.** The loader ignored the start offsets of known partitions.

**Fix.** Each refresh removes the records before them.

**Cost.** Running workers lose such rows too.

**Test.** `DataflowTableTest.runningWorkerDropsARowThatRetentionHasDeleted`.

**Rerun.** The case passes on real processes.
