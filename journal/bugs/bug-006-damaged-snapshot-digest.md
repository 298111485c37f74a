# Bug 6: A damaged snapshot digest hangs its coordinator

An independent tester (a model) found it by truncating a `snapshot.*.md5`. The coordinator stayed unready without a message, and blocked the restart of the others.

**Cause.** One unreadable digest makes Ratis report no snapshot, so the purged log was never replayed.

**Fix.** A snapshot has its own checksum, so damaged digests are rewritten at the start and with each new snapshot. That saves a single coordinator too. Missing snapshots are [a gap](bug-004-leader-never-ready.md).

**Cost.** The retained snapshots are read at those times.

**Test.** `LogRecoveryTest.singleMemberLoadsASnapshotWithADamagedDigest` fails on 0.2.0. The tester's case passes.
