# Bug 162: a backup missed deltas and still confirmed

**Found by** an independent tester (a model), on real processes.

**Symptom.** A worker joined, another was drained, and the holders' first replies were 3 s late. After a promotion, 1 to 44 of 3,000 keys lacked an event that was saved and published. Nothing reported it.

**Cause.** `BackupStream.canSend` let a new owner send before the holder's first reply only while it had inherited key groups. The next handoff cleared that set. Deltas were then omitted, the key groups still counted as seeded, and the holder believed the list in `CheckpointEnd`.

**Fix.** A stream with any seeded key group always sends. The holder also checks (M12):

- The owner records the barrier of each key group's latest delta when a task captures it, before any stream decides what to send. Each block names that barrier, and `GapDetector` compares it with what the session has.
- `CheckpointEnd` and `PlannedPromotion` carry the sum of these barriers for each stage, which shows a missing last delta. `CheckpointEnd` also counts the unpublished output blocks.
- At a gap the holder logs `backup_gap_detected` and closes the connection. It keeps what it has confirmed, and the owner seeds again. The simulation treats that event as a violation, so the check cannot hide a mistake of the sender.

A chain for each task, instead of each key group, would need a message for each task and barrier even without changes, and would not survive a handoff.

The fields are optional, so this works at feature level 1. A copy is unchecked while its owner or its holder runs 0.3.0.

**Cost.** One varint for each block, and 8 bytes for each copied key group and stage, in pages of 64. Nothing is added to the path of an event. Not timed.

**Test.** `BackupSenderTest.sendsEveryDeltaOfAnInheritedCopyBeforeTheHolderHasAnswered` fails with the old condition. `BackupGapTest` covers the check.
