# Bug 171: a returning first coordinator led a cluster of its own

- **Found by** the project's own tests, as `former-sole-coordinator` and `empty-coordinators-found-cluster`, and on real processes by an independent tester (a model), with `first_coordinator_returns.py`.
- **How it showed.** A cluster had grown from one coordinator. That one returned with an empty disk and its old list, and founded another cluster. A restarted worker joined it, and the real cluster listed the process as a follower.
- **Cause.** The start-up gate asks the members that the disk or `cluster.coordinators` names. For a sole member or a founder, those are not the present ones. A view carried no cluster ID.
- **Fix.** Such a coordinator first reads the store's owner record, in `RecordedMembers`.
  - With an old disk, it waits if the record of its own cluster has later voters, and polls them. Their reply makes it discard its log, as before.
  - With an empty disk, it waits if the record has or had its address, and members that its list lacks. It polls those, and challenges the owner as a takeover does. It founds a cluster only if nobody answers, because the procedure for a lost log needs that.
  - A peer of another cluster has no view, so it is not listed as a follower.
- **Options that failed.** Waiting whenever the record names other members: after a lost log, nobody could found the cluster that `keyflow restore` needs. Waiting for a store that fails: a sole coordinator could not restart in an outage.
  Discarding a newly founded log when a node of the recorded cluster polls it: a removed coordinator that still ran then stopped the new cluster after a lost log.
- **What remains.** It still leads alone while it cannot read the store, and with an empty disk also if no other coordinator is ready. It saves nothing. Start it again with an empty disk and the present list, and restart any worker that has followed it.
- **Cost.** A founder or a sole coordinator starts one listing later, or 5 s later if the store is silent. After a lost log with a changed list of coordinators, the first election is 6 s later.
- **Test.** `RecordedMembersTest`, and `MemberChangeTest.founderWithAnEmptyDiskLeadsOnlyIfItsRecordAllowsItAndIsThenNoPeer`. `founderWithALogFromWhenItWasTheOnlyMemberWaitsForItsPeers` has no store, and remains an expected failure.
