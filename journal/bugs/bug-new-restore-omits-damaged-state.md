# Bug: a restore reported lost held events only in its log

**Found by** a developer (a model), by reading.

**Symptom.** A restore skipped input while an object of the replaced checkpoint was damaged. The held events of its key groups were not listed, and the command did not say so.

**Cause.** Damage can be the reason for the restore, so the scan continued with a warning.

**Fix.** Without `--skip-missing-input`, the restore refuses and names the object. With it, the result names the object. The events themselves cannot be recovered: a key group's intact blocks do not show what the damaged one added or removed.

**Cost.** `--empty` needs that option too, if state is damaged and input is gone. A refusal for missing input first reads the replaced state.

**Held timers are no bug.** A timer belongs to its key's state, which the restore replaces. Keeping one would fire it on state that never registered it, or twice if the restored state has it too.

**Test.** `UnreadableStateRestoreTest`, which showed the bug as an expected failure.
