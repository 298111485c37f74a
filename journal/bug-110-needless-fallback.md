# Bug 110: a loss needed the store although every copy existed

**Found by** the work in replication-cost.md and simulation.md.

**Symptom.** Without the checker's exemptions, 1 of 800 seeds fell back for an attempt that was proposed early. A loss under a long backlog could fall back too. Answers stayed right.

**Cause.** The leader planned from the log's copies while a checkpoint with other copies was committing. Under a backlog, barriers came as rarely as every 10 s, so a survivor's undo log might not reach the latest.

**Fix.** While there are suspects, the leader plans only after that commit. Workers report how fast they fill their undo logs, and a backlog lengthens the interval to at most a third of that time.

**Cost.** An attempt can wait for one log write. A fast catch-up takes more barriers, and so up to the CPU time of [ordinary replication](replication-cost.md); that was not measured again.

**Test.** `ReplicatedRecoveryTest.promotesTheBackupsOfACheckpointThatIsStillCommitting`, `BarrierLifecycleTest.replicatesOncePerBacklogWhileTheJobCatchesUp` and `UndoLimitTest`. Neither case has a script for real processes.

**Open.** A task that writes more than its undo limit, at least 64 MiB, before one barrier completes still needs the store (K2). An unlimited undo log would break the memory limit. `UndoLimitTest` shows it as an expected failure.
