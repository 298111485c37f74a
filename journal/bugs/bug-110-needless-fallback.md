# Bug 110: a loss needed the store although every copy existed

**Found by** the work in replication-cost.md and simulation.md.

**Symptom.** Without the checker's exemptions, 1 of 800 seeds fell back for an attempt that was proposed early. A loss under a long backlog could fall back too. Answers stayed right.

**Cause.** The leader planned from the log's copies while a checkpoint with other copies was committing. Under a backlog, barriers came as rarely as every 10 s, so a survivor's undo log might not reach the latest.

**Fix.** While there are suspects, the leader plans only after that commit. An attempt's entry also names the checkpoints of its plan. If another has committed first, the log refuses a fallback, and the leader plans again. Workers report how fast they fill their undo logs, and a backlog lengthens the interval to at most a third of that time.

**Cost.** An attempt can wait for one or two log writes. A fast catch-up takes more barriers, and so up to the CPU time of [ordinary replication](../replication-cost.md); that was not measured again.

**Test.** `ReplicatedRecoveryTest.promotesTheBackupsOfACheckpointThatIsStillCommitting`, `ReplicationTransitionsTest`, `BarrierLifecycleTest.replicatesOncePerBacklogWhileTheJobCatchesUp` and `UndoLimitTest`. Neither case has a script for real processes.

**Fixed later** by [spilling the undo log](../disk-cache.md#undo-records). Until then, a task that writes more than its undo limit, at least 64 MiB, before one barrier completes still needed the store (K2). An unlimited undo log would break the memory limit, and at the limit a restore is about as fast as a rollback. Pausing the input until a barrier completes would let replication hold up the job (M6), and would not stop timers or records in flight. Neither was built.
