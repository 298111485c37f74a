# Bug 169: a store was taken over from a running cluster without a leader

- **Found by** an independent tester (a model), with `takeover_of_leaderless_owner.py`.
- **How it showed.** The coordinators were cut off from each other, but reached the workers and the store. `keyflow restore --take-over` succeeded, and both clusters answered.
- **Cause.** Only a leader answered the challenge and noticed a successor, but leases need no leader.
- **Fix.** `OwnerMonitor` runs on every coordinator that grants leases and does not lead. It deletes challenges while the store has only this cluster's records, and withholds all grants while it shows a successor. A copy of a log does neither, or it would refuse its own takeover. Nor does a removed coordinator: in the first version, a tester (a model) showed that one which still ran refused the restore after a lost log.
- **The same kind.** An old owner's record that arrived after a takeover left both clusters with `STORE_NOT_OWNED`, and the old one answering. A cluster now also counts as replaced if the other one has saved a later checkpoint or, as a copy, has recorded a later attempt. Its leader then deletes the late record.
- **Cost.** Each follower makes two listings every 2 s. A follower that may not delete objects cannot answer a challenge; it stops granting within 2 s of the takeover instead.
- **Test.** `StoreFaultScenarioTest`: `clusterWithoutALeaderIsNotTakenOver` and `replacedClusterWithoutALeaderAnswersNoQueryUntilItOwnsTheStoreAgain`. Only these scenarios start the monitor, because the random runs have no takeover. `StoreOwnershipTest.replacedClusterWithdrawsARecordThatArrivesAfterTheTakeover`.
