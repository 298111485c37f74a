# Coordinator consensus on Apache Ratis

## Problem

A coordinator may return with an old or empty disk (P6). In a three-process prototype, stock Ratis 3.3.1 then lost a committed
entry in 6 of 6 trials with an old disk. Its `LINEARIZABLE` read was stale in 7 of 10 trials on a deposed leader, so leases are
confirmed by a log write instead.

## The start-up gate

| Option | Result |
|---|---|
| Rejoin under a fresh peer ID | Not sufficient. Ratis does not check the addressee of AppendEntries, and counted the new process as the old member. |
| Filter RPCs until both peers have reported their term and log position | Chosen: `StartupGate`. It persists nothing and never changes the membership. |

The cost is availability: a starting coordinator needs both others, even with an intact disk.

## Settings

Figures are from the prototype.

| Setting | Reason |
|---|---|
| Step-down wait 500 ms (default 10 s) | A brief loss of quorum caused an outage of 10.2-10.6 s; now 1.0 s. |
| Close threshold 365 days (60 s) | A long pause left the server closed in a live process. A closed server now stops the process. |
| Appender retry at most 100 ms (5 s) | Catch-up after a 26 s outage took 9.0 s; now 0.4 s. |
| Step down when a write takes 500 ms | A leader with a stalled disk keeps sending heartbeats and is never replaced. |
| Snapshot every 4,096 entries, keep 3, purge | By default the log grows without limit. |
| Corruption policy `WARN_AND_RETURN`, with three members | See below. |

**A wrong first plan** was to rename every log that fails its checksum and rejoin empty. A power loss can tear the last write on
all three members, and that plan would discard all three logs. Now the entries before the damage are kept, which the gate treats
as an old disk. Only a log that still cannot be loaded is renamed.

## Evidence that the tests can fail

| Removed | Failing test in `RatisLogTest` |
|---|---|
| The RPC filter | `keepsCommittedEntriesWhenOneOfTheirTwoCopiesIsLost`, old disk. The empty and corrupt cases still pass, because Ratis ignores votes from an empty log. |
| Step-down | `leaderStepsDownWhenAWriteDoesNotComplete` (it stalls the state machine, not a real disk) |
| `WARN_AND_RETURN` | `keepsCommittedEntriesWhenEveryLogEndsInATornWrite` |

## Failover time

From the signal until another coordinator answers `/v1/status` as the leader; local cluster without traffic. No failover started
a new attempt.

| Case | Trials | Minimum / median / maximum ms |
|---|---|---|
| SIGSTOP, machine overloaded (load average 77) | 10 | 247 / 446 / 819 |
| SIGKILL, machine overloaded | 10 | 407 / 780 / 1,029 |
| SIGKILL, reserved cores | 4 | 400 / 523 / 580 |
| SIGKILL, reserved cores, with `ElectionProber` | 4 | 436 / 514 / 541 |

The prober keeps the followers' vote channels connected. The guess that cold connections slow an election was wrong on loopback:
the difference is within the noise. It stays for a reason found in the source and not reproduced: only a leader resets gRPC's
reconnect backoff, so after a long outage a candidate's vote requests could fail until that backoff ends.

By the source, most of the time is detection: a follower sleeps one election timeout (150-300 ms) and then checks whether a whole
timeout has passed, which takes up to two. Shorter timeouts were not tried, because the same maximum makes a leader step down
when its followers are slow.

## Failed: one event loop thread per gRPC group

Ratis then owns the groups, and closing a member takes 2 s. `RatisLogTest` took 150 s with that setting and 41 s without.

## Slow disks and directory syncs

With an fsync of 300 ms on all coordinators, c92d8e4 had no leader: a write outlasted the step-down timeout, and a vote the election timeout.
Larger constants would slow every failover. The log's own write times cannot drive the timeouts, because there are none without a leader, and they do not tell one slow disk from three.
So each member measures an fsync five times a second and polls its peers' figures, and both timeouts follow the second-fastest member.
With that delay, the cluster now stayed in term 1, saved 2 checkpoints in 30 s and answered 2.7 s after a worker's SIGKILL (one run, on a busy machine).
Ratis has no setter for its timeouts, so `ElectionTimeouts` replaces a final field by reflection.

Ratis forces no directory. Forcing it at every write would double the fsyncs, so `LogDirectory` forces it only if a file name or the vote has changed: before a vote counts, and before each flush of the log.
The guess that a segment could be created and closed between two flushes was [wrong](bugs/bug-010-unsynced-segment.md).

Ratis' own event loop groups, which a custom channel factory needs, made closing a member take seconds. The Raft port now has groups that are never shut down.

## A lost poll kept the start-up gate closed

After the chaos fault `stale-majority`, at a load average above 200, one coordinator accepted no entry for 3 minutes and logged nothing. A peer's log showed its monitor's calls, 5 a second, but none of the gate's polls.
The two threads shared a channel to the stopped third member, and each shut it down after its own failure. With 8 threads that call a closed port, that race threw a `NullPointerException` from gRPC's
`RetriableStream.start` within 25,000 calls. The hang itself was not reproduced, and no thread dump exists; grpc-java issue 7691 reports a hang for the same pattern.

Each call now has its channel to itself, and 87,000 calls ran without an error. The caller also applies its own timeout, since gRPC has other reports of blocking calls that outlast their deadline.

The same run restored a data directory from its files alone. Ratis does not recreate the empty snapshot directory, so that member took no snapshot and logged 880,000 lines of errors. The state machine now creates it.
