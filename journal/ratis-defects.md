# Defects of Ratis 3.3.1

Keyflow uses Ratis 3.3.1, the newest release. Its main branch has 67 later changes to the server, the gRPC transport and the common code.
Their titles were read, and the patches of those that concern votes, the log, snapshots, transfers and membership.

## Options

| Option | Result |
|---|---|
| A newer release | None exists |
| Ship patched copies of Ratis's classes | Rejected. They shadow package-private classes by class path order, and nobody would maintain them |
| A Raft of our own | Rejected for this release: about 3,500 lines, with new defects of their own |
| Check each reply before it leaves the member | Chosen. `RequestSequencer` already sees every request, so the checks are one class, `FollowerLog` |

The library is therefore unchanged. A program that calls `SegmentedRaftLog` directly still sees a write complete before its flush. No leader learns of it.

## Each defect

| RATIS | Defect | In Keyflow | Test with real members |
|---|---|---|---|
| 2906 | After a truncation, writes up to the old flush index complete before their flush | A reply waits until the flush index has reached its entries | `FollowerAppendTest.acknowledgesEntriesAfterATruncationOnlyAfterTheirFlush` |
| 2644 | A follower acknowledges an old leader after it has voted for a new one | `RequestSequencer` already made the vote count these entries. The reply is now also a refusal if the term has changed | `voteCountsEntriesThatWaitForAStalledFlush` |
| 2645 | A failed write of the term is not repeated, and the next append is acknowledged | A reply needs the stored term. Otherwise the coordinator stops, as after a failed write of an entry. A vote repeats the write by itself | `stopsInsteadOfAcknowledgingInATermThatItCouldNotStore` |
| 2902 | An installation of a snapshot discards queued writes, and keeps their entries in memory | It is refused while entries are queued, and the leader repeats it | `installsNoSnapshotWhileEntriesAreQueued` |
| 2834 | A transfer that fails at once stays pending, and all writes are refused | A leader whose writes are refused for three transfer timeouts steps down, and the election ends the transfer | `RatisLogTest.writesContinueAfterATransferThatStaysPending` |
| 2647 | No shutdown after a failed asynchronous flush | Unreachable: flushes are synchronous | |
| 2646 | A leader steps down late after a reply with a higher term | Harmless: such a reply commits nothing, and Keyflow reads nothing through Ratis | |
| 2845 | Unchecked replies renew the leader's lease | Unreachable: that lease is off. Workers' leases come from a majority's own grants | |
| 2761 | A candidate starts an election under the wrong lock, so it can race with a vote or an append | Either request ends the candidacy under the right lock, which `changeToLeader` also takes. Two racing writes of `raft-meta` can leave an old or corrupt file, which the start-up gate assumes anyway | |
| 2717 | The reader refuses an entry within 9 bytes of the size limit | Unreachable: a command is 1,024 bytes below it | |
| 2722 | A write that the state machine rejects before the append leaks its permit | Unreachable: the state machine rejects none there | |
| 2806 | The `ADD` mode of a reconfiguration drops listeners | Keyflow does not use that mode | |
| 2843 | A leader outside its configuration keeps outdated records of followers | A leader is removed only after it has transferred the leadership | |
| 2821, 2703, 2903 | An appender can stall | They cost time. A leader that commits nothing steps down, and a new one has new appenders | |

The immediate failure of 2834 is a race inside Ratis that the test cannot force. It uses a transfer with a timeout of ten minutes to a stopped member, which leaves the same state.

## Keyflow's own defect

`LogRecovery` read segments with Ratis's default limit of 4 MiB for an entry, although the log allows 16 MiB. It took a larger entry for damage, and the entries after it for a gap.
Both now use `ReplicatedLog.MAX_ENTRY_BYTES` (`LargeCommandTest.restartsWithALargeCommandRightAfterItsSnapshot`).

## Wrong guesses

The first test of 2906 passed without the guard. The last write of a batch runs the flush itself, so the defect needs a second append in the queue.

The first version compared the current term with the term in Ratis's reply. That is the follower's term from before the request, so the first append of every term was refused.
The leader's retry hid this from the tests with three members. Only the tests that send single requests showed it.
