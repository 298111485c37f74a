# Five coordinators, and changing them

## Problem

In 0.2.1 a member was an index in `cluster.coordinators`, and a starting one needed both others. With one down, a restart of a second stopped every query until the first returned.
A replacement at a new address needed a restart of every node.

## The start-up gate with five

| Option | Result |
|---|---|
| Poll any three of the four peers | **Unsafe**, although those three meet every majority. The fourth can be a leader or a candidate that holds an acknowledgement or a vote of the previous process, and completes its quorum after the poll. `models/startup-gate.pml` finds both traces |
| Count acknowledgements and votes only for 5 s, and poll after that time | Not built. Every such start would take 5 s longer, Raft would depend on clocks, and slow disks could never commit |
| Peers refuse a member that still names the previous process | Not built. The leader learns of a restart up to 200 ms after its followers, so each restart would stall it |
| The poll must include the leader or outlast its term, and voters ignore elections from before a restart | Chosen: `StartupGate.applyPartialPoll` and `ClusterIdentity.allowsCandidate` |

The last rule has a trap. If four members start without the fifth, nobody leads, so their terms must rise without an election. A member with a short log may not stand, so it would never learn a later term.
It now sends pre-votes anyway, and takes the term from the replies.

A disk ID cannot reveal an old copy of a disk. It reveals a new one, which therefore is no witness for another starting member and cannot be accepted with `--accept-disk`.

## A change on Ratis 3.3.1

Unless noted, these findings are from its source.

| Finding | Decision |
|---|---|
| The leader never marks a staged listener as caught up, and `ADD` drops listeners | No listeners. Staging lets a new member follow without a vote. Its lease vote is separate, and comes later |
| A member outside either set of its configuration stays in `STARTING` and refuses votes until a leader reaches it. With one of three dead, the joint configuration needs that vote | `RatisServer` starts it as a follower, by reflection |
| A candidate outside its configuration shuts its server down, a leader tells unknown candidates to do so, and a sole voter elects itself without a request | `ElectionGuard` pauses elections instead of filtering them, and the filter clears that reply |
| After a snapshot, the next append removes the snapshot's configuration if its index is higher, so an older one applies | No election while Ratis's voters contradict the applied configuration |
| A repeated append makes a follower forget any later configuration, whose entry stays in its log. `FollowerAppendTest` shows it. It may explain one run in which three of four members elected nobody for 5 s, shortly after one of them had been paused | Such an append reaches Ratis as a heartbeat |
| The first address for a name is permanent, and so is a follower's record on the leader | Names are never reused |
| A leader checks its staging timeout only when it has been idle for an election timeout. Keyflow's never is, so a dead new member blocked its own cancellation and every transfer. A test on real processes found this, not the reading | Each of those requests first fails the staging |
| A leader that removes itself closes its server | It transfers the leadership first |

One window remains. While four members become three, the leaving one may receive the joint entry first. If the leader is lost at that moment, the leaving member neither stands nor votes for a shorter log,
so there is no leader until the old one returns. Nothing is lost. This was found by reading, and has not been reproduced.

## Identity and addresses

A node with an empty disk cannot know its name, but Ratis needs one before it opens the port on which peers ask. A second gRPC server for that phase would have duplicated the port's TLS and limits.
Instead the node starts under the name of its index, or none, and replaces its Ratis server if its peers say otherwise. New clusters never do that.

Logged addresses alone would break two released procedures, and a copy of the disks at other addresses would call the original. So `cluster.coordinators` gives the addresses until the first change.
Asking both lists was rejected, because a copy and its original answer with the same names and IDs.

A founder that was once the only member, and returns with a disk of that time, needs no peer and leads; the store's owner record keeps it from saving. This is the known issue `former-sole-coordinator`. Reading that record before the election would prevent it, except while the store is unreachable too, and is not built.
When a peer shows it a later configuration, it exits and discards its log, whose entries can have the terms and indexes of different ones in the real log.

The owner record compared addresses, so replacing every member during an outage of the store would have lost the store. It now has an ID, and the log's own location follows each change.

## Measurements

One run each, on loopback, with all nodes on four cores of a busy machine. Two workers applied 1,000 events a second, and a client read 100 keys 20 times a second. No run rolled back, and each event counted once.

| Case | Duration | Longest wait of a key |
|---|---|---|
| Five, with one dead: a restart of another, three times, the last of the leader | 3.7-4.0 s until ready | Under 0.15 s |
| Five, with one dead: a restart of the other four at once | | 7.9 s |
| `add`, three times, with the start of the command's JVM | 4.3-5.7 s | 0.17 s |
| `remove` of the leader, a dead member and a follower | 3.4, 3.0 and 2.4 s | Under 0.15 s |

The client records no gap below 0.15 s.

## What three members still cannot do

A check that restarts one of three coordinators while another is down, or starts only two, still finds an outage. That is C6: no disk can prove that it is current.
Five members avoid it, and `--accept-disk` ends it. A replacement at a new address is now `keyflow coordinators add` and `remove`.
