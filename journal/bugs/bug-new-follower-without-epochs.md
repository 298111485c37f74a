# Bug: A rebuilt follower kept a partition unconfirmed

Found by an independent tester (a model). With `kafka.client.rack`, `lag_ms` grew although the brokers were healthy.

**Cause.** The follower refused the epoch as out of range, and the validation restarted without end.

**Fix.** That error starts a diagnosis on the leader, after which the fetch omits the epoch.

**Cost.** None known.

**Test.** `PositionValidationTest.continuesOnAFollowerThatKnowsNoEpoch`.

**Rerun.** The case passes on real processes.
