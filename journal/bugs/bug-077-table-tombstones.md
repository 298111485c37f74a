# Bug 77: Tombstones stopped a job whose table had one row

Found by an independent tester (a model). 1.6 million deleted keys exceeded `source.max-table-size`.

**Cause.** Each tombstone stayed for good, to hide older records in other partitions.

**Fix.** Tombstones have a limit of their own, at which they are removed. With several partitions, a new copy does that and then reads the tombstones again for the keys that it has.

**Cost.** Up to a quarter more heap, and a reload at that limit for a table with several partitions.

**Test.** `DataflowTableTest.tombstonesDoNotCountAgainstTheLimitAndStillHideOlderRecords`.

**Rerun.** The case passes on real processes.
