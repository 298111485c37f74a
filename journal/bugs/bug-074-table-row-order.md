# Bug 74: A table row went back at a restart

Found by an independent tester (a model). After a partition was added, a restarted worker had an older row.

**Cause.** Comparing offsets within a partition and timestamps between partitions is not transitive.

**Fix.** A copy keeps a key's last record of each partition, and selects among those by timestamp.

**Cost.** Memory for keys with records in several partitions.

**Test.** `TableRowsTest.selectsTheSameRowInAnyOrderOfReading`.

**Rerun.** The case passes on real processes.
