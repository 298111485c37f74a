# Bug 110: a loss needs the store although every copy exists (open)

**Found by** the work in replication-cost.md and simulation.md.

**Symptom.** Without the checker's two exemptions, 1 of 800 seeds fell back for an attempt that was proposed early, and none just after a handoff.

**Cause.** The plan can precede the commit of a checkpoint with other copies. Under a long backlog, the undo log may not reach the latest barrier.

**Fix.** None. An unlimited undo log would break the memory limit. Answers stay right.

**Test.** `UndoLimitTest`, as an expected failure.
