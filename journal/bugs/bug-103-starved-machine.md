# Bug 103: a starved machine could not be drained

**Found by** an independent tester (a model), on real processes.

**Symptom.** Stalls of 3.5 s cancelled each handoff and cost key groups their backups. The machine was then evicted, with a fallback.

**Cause.** Transfers gave up after 3 s on a worker for which the leader still waited. The deadline of the eviction was inherited from earlier moves, and ignored missing backups.

**Fix.** The leader names the paused members, and transfers with them do not time out meanwhile. A straggler has its own deadline, which each attempt restarts, and which is five times as long if the eviction needs the store.

**Cost.** A slow machine without backups stays longer.

**Test.** `PausedWorkerScenarioTest.drainsAMachineWithLongStallsWithoutLosingABackup`. `StragglerDeadlineScenarioTest` covers the two deadlines.

**Rerun.** Drained after 34 s, with no cancelled handoff, no unprotected key group and a longest query of 4.0 s.
