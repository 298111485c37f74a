# Bug 86: Compaction was reported as a truncation

Found by an independent tester (a model). A rebuilt replica became the leader, and the partition waited with `SOURCE_DATA_LOST`.

**Cause.** A replica that copies a compacted log lacks the epochs whose records are all gone.

**Fix.** If the log has no batch between the apparent divergence and the position, nothing unread is lost. The next fetch from that leader omits the epoch.

**Cost.** A truncation whose replacement records were all compacted away is not reported.

**Test.** `PositionValidationTest.continuesOnAReplicaThatLacksACompactedEpoch`.

**Rerun.** The case passes on real processes.
