# Bug: with TLS, replacing a coordinator on a new host left no leader

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The first coordinator to restart with the new list was never admitted. The fixes of bugs 2 and 9 caused this together.

**Cause:** The coordinator with the old list refuses the replacement's certificate, and the start-up gate demanded that the replacement knows that coordinator.

**Fix:** In an existing cluster, a member that is not admitted need not have found the third member.

**Cost and limits:** None: the replacement itself still needs both peers.

**Test:** `MemberReplacementTest.peerRejoinsWhileTheReplacementCannotReachTheOther`. The tester's case passed on real processes, in one run.
