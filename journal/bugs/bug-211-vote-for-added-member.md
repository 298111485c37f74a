# Bug 211: a coordinator that had missed a replacement never voted for the new member

Found by an independent tester (a model), with `lagging_member_refuses_added_candidate.py`. One of three coordinators was paused while a second was replaced. After the loss of the third, two healthy members elected nobody.

**Cause.** Ratis's `VoteContext.checkConf` refuses a candidate that the voter's own log does not list. The lagging member could not win either, because its log was shorter. Raft has no such rule: only a leader can bring a configuration up to date, so a server must vote regardless of its own.

**Fix.** `UnlistedCandidateVote` answers such a candidate by Raft's rules, under the lock of Ratis, and stores the vote. The sender must still be a member by the peers' reports (`ClusterIdentity`), and pass the start-up gate.

| Option | Result |
|---|---|
| Give Ratis a wider configuration during the request | Rejected: other threads read it without the lock, and the start-up poll reports it |
| Deliver the request under the name of a listed member | Rejected: that member could then get a second vote in the same term |
| Cast the vote ourselves | Chosen. It uses four more internals of Ratis, which the tests cover |

A member with an empty log still refuses an unlisted candidate. Two members of which one has an empty disk, and a lost `raft-meta.conf`, are row 212.

- **Cost.** None outside elections. No format or message has changed.
- **Test.** `FollowerAppendTest.votesForAMemberWhoseAdditionItHasMissed`. Real members cannot be paused inside one JVM, and a restarted one waits for both peers (C6), so the test sends the requests itself.
