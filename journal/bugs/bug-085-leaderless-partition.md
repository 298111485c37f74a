# Bug 85: A leaderless partition blocked discovery and the first start

Found by an independent tester (a model). A healthy added partition was not read, and a new job did not start.

**Cause.** Discovery needed every partition's earliest offset.

**Fix.** It lists an unreachable partition with the fingerprint `v2 earliest`, which the reader resolves. An added partition still starts at offset 0.

**Cost.** 0.2.0 cannot read that fingerprint.

**Test.** `BrokerFaultTest.discoversAPartitionWithoutALeaderAndLaterReadsItFromItsEarliestOffset`.

**Rerun.** Both cases pass on real processes.
