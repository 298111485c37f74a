# One state machine for barriers

## Problem

Replicated and durable checkpoints each had a lifecycle, a schedule and a set of missing workers, and told each other about every barrier. That had three visible effects:

- An upload could become durable before its backups had confirmed. The replicated checkpoint was then older than the durable one, so no key group was protected.
- A declined upload could skip the replication of its barrier.
- Both kinds waited for the store's ownership. After an election during a store outage, nothing was replicated.

## Options

| Option | Result |
|---|---|
| Two stages in parallel, under one owner | Keeps the first effect, and needs the product of two enums. Not built |
| Stages in sequence, with one enum | Chosen. Workers still upload at once; only the manifest waits, and for at most 5 s |
| One acknowledgement, with the positions only in the first stage | A new leader could not finish an upload, because workers keep only their latest acknowledgement of that stage. Not built |

The expectation that the code would shrink was wrong. These classes had 1,182 lines without comments and imports, and have 1,376, which include the idle rule, M8 and a new leader's
adoption of a handoff's barrier. The two lifecycles shared less than their shapes suggested: most of each was its own timeouts. Removing preloading saved about 470 lines, tests included.

## The leader's cost

One leader and 1,000 scripted workers ran on one thread, with 16,384 key groups, 8 holders and one split per worker, and no real network or TLS. The figures are from one sampled run of 80 barriers on a busy machine.

| Work per 250 ms | CPU time |
|---|---|
| Everything for the barrier: triggers, 1,000 acknowledgements, the log entry and its application | 15 ms |
| Of that, recording the acknowledgements | 1.9 ms |
| Of that, merging them a second time for the event, since removed | 2 ms |
| All steps of all components | 50 ms |
| Of that, `HealthMonitor`; `BackupController`; `Rebalancer` | 10; 7; 7 ms |

The replicated checkpoint has 194 kB. Its log entry had 84 bytes, because all offsets were equal; real ones add about 25 bytes per split. So the leader's logic is not why a barrier took 0.33 s on 1,000 workers.
The likely cause, the slowest of 1,000 alignments, was not measured. The old code was not profiled.

## Idle jobs

| Signal | Result |
|---|---|
| Equal positions in two checkpoints | Tells when to stop, but not when to resume |
| A flag in the heartbeat | Prompt, but with sparse input each of 1,000 workers would toggle it, and each change costs a step |
| The statistics that arrive once a second anyway, plus a flag for changed state | Chosen. A recovery in the first second after a pause replays that second |

In the simulation, an idle job takes 3 or 4 barriers in 30 s instead of 120. It cannot take none: keys expire, and owners notice a dropped backup, only at a barrier. The checkpoint's age in the status would have
set off alerts, so in an idle job it counts from the latest statistics.

## Replication without the store (M8)

`StoreClaim` took a log for old if the store had a higher checkpoint ID. An old log that replicates would pass any ID by waiting. The log now records the last ID of an upload, which only the owner allocates.
A handoff's barrier was uploaded even without ownership. Counting that ID breaks the check, and not counting it makes the log look old for good, so such a barrier is now only replicated.

## Preloading

A worker is suspected 150 ms before its eviction, which bounds the gain; it was not measured. One side effect was missed at first: waiting for the preload kept an unhealthy worker while the store was down.
A removal that needs the store now asks whether the leader reaches it.

## Mutations

| Mutation | Fails |
|---|---|
| The manifest does not wait for the backups | `BarrierLifecycleTest.makesACheckpointDurableOnlyAfterItsReplication` |
| Barriers need the ownership; a handoff's barrier is always uploaded | `ReplicationScenarioTest.newLeaderReplicatesSeedsAndMovesKeyGroupsWithoutTheStore`, each |
| Barriers ignore a conflict; or a member that is ahead of the log | `BarrierLifecycleTest.stopsReplicatingIfTheLogMayBeOld`, each |
| Every allocated ID counts for C8 | `StoreOwnershipTest.oldLogIsRefusedAfterItsReplicatedCheckpointsHavePassedTheStores` |
| No job is idle | `ReplicationScenarioTest.idleJobTakesOnlyDurableCheckpointsAndRecoversFromItsBackups` |
| A timer does not end idleness | `BarrierLifecycleTest.resumesTheBarriersOfAnIdleJobAfterAnEventOrATimer` |
