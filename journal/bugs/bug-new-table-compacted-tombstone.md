# Bug: A paused worker kept deleted table rows

Found by an independent tester (a model). With `delete.retention.ms=1000`, a pause of 15 s left deleted rows for good.

**Cause.** The table was reloaded only after 6 minutes of failures.

**Fix.** The reader reports gaps in the offsets, and a published copy that meets one is loaded again.

**Cost.** Reloads after such gaps. A first load that outlasts `delete.retention.ms` is not covered.

**Test.** `DataflowTableTest.reloadsTheTableIfCompactionHasRemovedAnUnreadTombstone`, `BrokerFaultTest`.

**Rerun.** The case passes on real processes.
