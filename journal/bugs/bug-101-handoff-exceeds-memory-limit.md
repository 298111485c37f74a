# Bug 101: a replacement worker exceeded its memory limit

**Found by** an independent tester (a model), on real processes.

**Symptom.** A worker with a limit of 3,400 MiB reached 3,676 MiB after it had taken over 1,695 MiB of state.

**Cause.** Its first snapshot has a base of every key group, and is encoded whole before the upload. So is one after a promotion or a converting upgrade.

**Fix.** While the allocator is at its limit, further bases go to a deleted temporary file in the data directory (`SpillFile`). If that file cannot be written, they stay in memory.

**Cost.** Local disk space of up to the worker's state, and file writes on the keyed threads, only at the limit.

**Test.** `SnapshotSpillTest`.

**Rerun.** A peak of 2,911 MiB.
