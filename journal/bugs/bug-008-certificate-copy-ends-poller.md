# Bug 8: Copying renewed certificates ends the poller thread

A review by a model suspected it, and an independent tester (a model) showed it: a waiting coordinator never joined after its key file had been empty for 0.3 s.

**Cause.** Each new channel read the TLS files again, and nothing noticed the end of Raft's helper threads.

**Fix.** `PeerChannels` builds its TLS context once. An unexpected exception in a helper thread or a periodic check stops the process, as elsewhere. There is no cost.

**Test.** `NodeIdentityTest.raftMemberJoinsWhileItsKeyFileIsBeingOverwritten` fails on 0.2.0. The tester's case passes.
