# Bug 134: the simulated start-up gate opened without the third coordinator

- **Found by** seed 3 of `staleCoordinatorAndOneWithAnOldDiskGiveADeposedWorkerNoLease`.
- **Cause.** `SimulatedConsensus` let a restarted member form a quorum at once. The two isolated coordinators elected a leader with the whole log, and started a legitimate attempt.
- **Fix.** A simulated member takes no part until it has reached both others, as `StartupGate` requires. The product and the test are unchanged.
- **Test.** That scenario passes with the seeds 1-60.
