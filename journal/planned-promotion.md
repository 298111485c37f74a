# A handoff is a planned promotion

At c92d8e4, handoffs and backups copied key groups by two mechanisms, and a handoff discarded the backups of what it moved. Each join or drain left
thousands of key groups unprotected for 11-37 s. Placement also had one choice only, so a full zone or a blocked port left backups missing for good.

## Decisions

**The future owner is seeded through a `BackupStream`, at replicated barriers.** The exporter, its cuts between barriers and its protocol are gone.
A seed no longer replaces its key group's delta, so the present backup is not sent the key group again.

**The future owner's copy is separate from any backup that it holds.** The alternative promotes the backup itself. That needs an undo log for
received blocks, because the barrier may never complete and the previous checkpoint lists that copy. A separate copy is listed nowhere, so it applies
blocks at once, and no memory rule drops it. It costs one seed and the memory that the old transfer also needed. The alternative was not built.

**An old owner that must become the backup streams to itself.** Converting its retired state into a copy would save that seed, but queries and a
rollback need the retired state until the handoff ends (H4).

**The backup's copy passes between sessions lazily** (`CopyInheritances`), when a checkpoint after the barrier completes. Until then a recovery finds it
where the log lists it.

**Placement has tiers**, and the owners report failing holders. A failure excludes a holder for that owner only: two workers that are cut off would
otherwise exclude every holder. A slow link is never silent, so a link also fails by the age of its oldest unconfirmed checkpoint, unless it carries 1 MiB/s.
An owner still starts with eight holders, and gets no new ones beyond twelve while those have room. Fewer were not measured.

## Measurements

SIGTERM of one of three workers with 84 MiB each, under a light load. The machine was shared and oversubscribed, and the versions alternated.

| Version | Until the exit, s | Most key groups unprotected | Unprotected until, s |
|---|---|---|---|
| c92d8e4 | 0.7, 1.1, 0.8 | 16,384 | 6.7, 6.9, 6.6 |
| Only old owners seed at four times a backup's rate | 5.7 (one run) | 0 | |
| Every worker does during a handoff | 3.5, 3.5, 3.3 | 0 | |

So a drain takes longer, and the next one can safely start sooner. With one of four holders behind a link of 100 kB/s, all key groups were protected
again after about 15 s, and the replicated checkpoint was at most 3.7 s old.

The aim of less code was missed. The first commit removed about 140 lines from the state store, the operators and the protocol, but added 260 to the worker and 900
to the coordinator, for inheritance, the transition between placements, failing holders and the split of two classes.

## What went wrong

- A handoff first ended as soon as no replicated checkpoint was restorable. Its barrier can become durable just before it is replicated, and all key groups then counted as unprotected.
  It now waits for a later replicated checkpoint.
- Draining workers first held no backups. With two drains at once that lowers protection needlessly, so they are now a late tier.
- A placement could return to a holder that the latest checkpoint still listed, although its stream had ended, and then dropped the only live copy. One of 600 simulation seeds failed M7 in this way.
- A slow worker that looked healthy at the moment of the switch escaped its quarantine and joined again. The changed timing exposed this older race.
- Recomputing the backup sets of 1,000 workers took 30-84 ms, which the leader's control thread would have spent at each placement. Settled plans are now compared without decoding.
  Both placements and the transition take 80-140 ms, on the blocking executor.

## Mutations

| Mutation | Caught by |
|---|---|
| The new owner inherits no backup | `ProtectionChecker`, in `ProtectionScenarioTest` |
| A replaced holder is dropped at once | The same |
| Plans change between the commit and the next checkpoint | The same, but only after the scenario slowed the barrier |
| The barrier does not wait for future backups | `ProtectionScenarioTest`, but only after it checked the log at the commit: a simulated seed takes one barrier |
| The handoff ends before a later checkpoint is replicated | `ProtectionScenarioTest` |
| Inherited copies do not move when a checkpoint completes | `ReplicationChecker` (M5) |
| They move without the old owner's last blocks | `CopyInheritancesTest` |
| A failing holder is not reported | `ProtectionScenarioTest` |
| An acknowledgement waits for a late holder | `BackupSenderTest` |
