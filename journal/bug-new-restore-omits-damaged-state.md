# Bug: a restore reports lost held events only in its log (open: `restore-omits-damaged-state`)

**Found by** a developer (a model), by reading.

**Symptom.** A restore skips input, and an object of the replaced checkpoint is damaged. The held events of its key groups are not listed, and the command does not say so.

**Cause.** Damage can be the reason for the restore, so the scan continues with a warning in the coordinator's log. It omits these key groups whole, with any events in their intact objects.

**Why it is open.** Damaged events cannot be recovered. Naming the object needs a path from the scan to the restore's result, which was not tried.

**Held timers are no bug.** A timer belongs to its key's state, which the restore replaces. Keeping one would fire it on state that never registered it, or twice if the restored state has it too.

**Test.** `UnreadableStateRestoreTest.namesTheDamagedObjectWhoseHeldEventsAreLost`, an expected failure, with an unreadable manifest.
