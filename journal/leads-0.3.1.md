# Leads that nobody has followed

Independent testers (models) noted these while reading the code of 0.3.1. None was run, unless it says so.

## Possible losses and wrong answers

- A restore takes a source that was added beside another on one topic, which was then removed, for its rename. The added source's stage then lacks the input before the savepoint (`SplitMatch.matchOrphans`).
- `SplitCatalog.isOriginRemoved` compares only split names, so a removed file source's held event can go to a replacing input whose file has the same name.
- After a lost log, restoring that cluster's own savepoint publishes nothing, so the unpublished output of a removed sink is never produced again.
- If an entry of the checkpoint log survives a deployment's attempt and then fails, `BarrierLifecycle.failBarrier` sets the kept parts that a change of the job should discard.
- `FileCursor.refreshLag` sees new lines during a pause but leaves `isAtEnd` set, so a deletion of that file is accepted.
- A table that is not published yet ignores compaction gaps (`TableLoader.pollRecords`), so a load that outlasts `delete.retention.ms` keeps deleted rows.
- A table's key with a GUID that the registry lacks for 10 s is dropped as invalid, so its old row stays on that worker.
- An Avro `float` or `double` that is read as a `long` goes through its shortest decimal, which changes large integers. `TimeType` may refuse an `OffsetDateTime` on a whole minute.
- `SourceRecordHandler.resolveTimestamp` gives `readRecords` the wall clock for a record without a timestamp.
- The name of the marker of `AwaitedInput` lacks the bootstrap servers (`latest-after-wrong-broker`).

## Upgrades

- `savepoint import` always writes version 6, which a leader of 0.3.0 cannot read.
- A log that is lost during an upgrade starts again at level 2 if its first leader runs 0.3.1.
- A job parameter from a non-ASCII environment variable may give the two versions different fingerprints if there is no locale.

## Waits

- After a table's retention, a worker whose refresh waits for an open transaction cannot reach a peer's start offset, so its tasks wait.
- A savepoint of a stopped, deployed job waits without an error if a new leader cannot read the durable manifest.
- After a fallback, a hanging service refuses the stages behind it until every pending call has failed four times.
- Without backups, a SIGTERM in a store outage of over 25 s should end in a fallback (`HandoffController.hasCheckpoint`).
- Seen once: the capacities of two 700 MiB workers stayed at 41 and 64 MiB for 70 s of a pause. `JvmSize` takes a size that lasts 30 s for permanent.

## Status and tests

- Seen in two recorded runs: `recoveries` omits an attempt that was superseded just before a change of leader (`RecoveryTracker.writeOldestTimeline`).
- Seen once: `restore --empty` of a rebound `latest()` source calls the new topic's records "input that the job has read".
- `Subscription.refusalStartNanos` survives a recovery, so two short refusals around one can be pushed as an error.
- Seen once, on a shared machine: the broker of `NodeFailureIT` ran its shutdown hook 4 s after its start, and logged no error.
- No random seed finds bugs 163 and 173 with their fixes undone. No test fails without the fix of `lag-after-handoff`, because other changes have altered its two seeds.
