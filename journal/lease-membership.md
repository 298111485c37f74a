# Leases while the coordinators change

## Problem

A worker took the size of a majority from the latest grant, and counted any grantor. With members that change, two such majorities need not overlap.
Workers, clients, witnesses and the dashboard also knew the coordinators only from `cluster.coordinators`. [docs/leases.md](../docs/leases.md#changing-the-coordinators) has the present rule.

## Which grants count

| Option | Result |
|---|---|
| Only grants that name the same configuration | Safe, but traced by hand to a lapse: with one of three down, a lease of four needs all three others to have applied the entry within one lease. A slow fsync would refuse queries |
| A grant names both configurations during a change | Needs a further entry to retire the old one, and a wait after that |
| **Every grant of a voter of the newest configuration that a grant has named** | A follower that applies late costs nothing, and a future voter's grants count at its promotion. The wait at the end of a change is the same |
| The same, with the voters from the announcement that tells workers where to connect | Violates P4 (`BREAK_CONFIGURATION_SOURCE`). An evicted worker learns of two later changes, and counts two members that have not applied its eviction |

The model needs reports from only `n - majority + 1` of the previous voters. The leader waits for a majority of them, which it needs for the commit anyway.

A worker that shares its kernel with a majority needs no witness. That holds only for voters that are at least as new as the lease's, so the exemption ends while the announcement lags.

## Three of four witnesses are not enough

The first rule for a start among five was to poll three peers. `models/startup-gate.pml` refutes it twice, with X as the member that has lost its disk and P as the peer that it does not reach:

| Trace | Rule |
|---|---|
| X has voted for P in a term that no witness knows. X votes again, and a witness then votes for P: two leaders | A member that sees a new process of any peer refuses each candidate until that one's next term |
| P leads, and holds X's acknowledgement. A witness acknowledges after the poll, P commits, and the other three elect a leader without the entry | X votes only after a poll of all peers, of the newest leader, or of witnesses that have all left the term |
| From four to five, X polls two peers that have not applied the change, while three others commit | The witnesses must also suffice for every configuration in their logs |

A time limit on counted replies, with an equal delay before the poll, also passed the model for five members. It would delay such a start by seconds, and rests on clocks that a paused virtual machine stops.

Two counterexamples were errors of the model: it took an entry for committed in its own term when a later term had committed it, and a second restart made the peers forget the first.

## States

| Model | Members | States |
|---|---|---|
| `lease-membership` | From 1, four changes; from 3, two changes among 4; among 5; from 5 | 1.6, 2.1, 33 and 7.6 million |
| `startup-gate` | 3 with three terms; 5; 3 to 4; 4 to 3; 4 to 5; 5 to 4 | 0.2, 1.4, 0.5, 0.6, 11 and 11 million |

The gate's model has one restarting member, two candidates, two terms and one change. Five members with three terms exceeded 3.5 GB at 14 million states, without a violation.
A first lease model with both workers' grants and each report as state exceeded 3 GB for four members.

## On real processes

`keyflow chaos` with 3 workers, 1,000 scans/s and 200 queries/s, on 4 cores of a machine with a load average of 70 to 120:

| Coordinators | Steps | Longest wait of a key |
|---|---|---|
| 3 | 6 without a crash | 16 to 68 ms in five. The first failed its limit with a wait of 3.0 s, which began 2 s before the step and 25 s before its change, just after the cluster's start |
| 3 | 2 with an old disk during the change | 34 and 73 ms |
| 5 | 3 without a crash; 1 with the leader's old disk during the change; a restart beside a lost member | 29 to 76 ms; 526 ms; 47 ms |

None of these steps caused a rollback.

## Finding the members

| Question | Chosen | Rejected |
|---|---|---|
| A worker whose seeds are all gone | The store's owner record, which the leader rewrites anyway and a takeover deletes | The worker's disk is disposable, and a new worker has none. An object of its own would need the same ownership rules again |
| Whether to trust that record | Only if it lists an address that the worker knows, as a present or former member | With any record, a test cluster's worker with the wrong `checkpoint.uri` joins production whenever its own coordinators are down. The cluster ID does not tell a copy from its original |
| A seed that is another name of a member | The member names itself, and the worker keeps that one connection | Always using the advertised address breaks a worker behind a proxy. Using both makes each connection replace the other |
| A running client | `KF.COORDINATORS` every 5 s, to a worker that has just replied | In the location table, the list would reach a client only with the next move |
| Removed members that form a new cluster on empty disks | A worker joins it | Preferring the store's owner would keep workers from the new cluster that `keyflow restore` needs after a lost log |
| A client's removed seed | It is dropped | A seed may introduce another cluster, so a reused address would silently give that cluster's answers |
