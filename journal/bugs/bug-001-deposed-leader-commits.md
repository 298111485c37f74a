# Bug 1: A deposed leader commits an entry that its successor overwrites

An independent tester (a model) found it: one fsync stalled for 0.5 s in a partial partition, and the old leader's log then stopped for good while `/readyz` passed.

**Cause.** Ratis 3.3.1 queues a follower's appends outside its log. The follower voted without them, and then acknowledged them to the old leader.

**Fix.** `setAppendEntriesComposeEnabled(false)` removes the queue, and with it `NavigableIndices.alreadyExists`, which can acknowledge a batch that it never appends. By Ratis' source, that does not suffice:

- `appendEntriesAsync` checks the term under the server's lock, and appends after releasing it. A vote or a new leader's append can still come between. `RequestSequencer` runs those requests one at a time.
- Without the queue, a repeated entry is acknowledged before its first copy is flushed. The sequencer orders the replies too.

A follower that is behind its leader and applies nothing for 5 s is not ready, and logs the remedy for a log that has diverged: an empty data directory.

**Cost.** One lock per inbound request, which is not held during a flush. Not measured.

**Tests.** In `FollowerAppendTest`, `voteCountsEntriesThatWaitForAStalledFlush` fails with the queue, and two others fail with only the setting. `RaftProgressTest.followerIsNotReadyWhileItAppliesNothing` fails on 0.2.0. The tester's case passed its 25 rounds.
