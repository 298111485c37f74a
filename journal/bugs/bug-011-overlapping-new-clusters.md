# Bug 11: Two new clusters that list each other's coordinators are taken for one

[The entry on node identity](../node-identity.md) named it. With real Ratis members and the lists [A, B, C] and [A, B, D], 0.2.0 elected a leader although A had one list and B the other.

**Cause.** Before a cluster has an ID, nothing compared whom its members take for each other.

**Fix.** Without a cluster ID, the start-up gate opens only when all three report the same three processes, by the mechanism of [bug 2](bug-002-replaced-coordinator.md). Otherwise status and the log name the member in question. Addresses may be spelled differently. There is no further cost.

**Test.** `MemberReplacementTest.newClustersWithOverlappingListsElectNoLeader` fails on 0.2.0. It was not run as separate processes.
