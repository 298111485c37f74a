# Bug 108: SIGTERM gave up after 2 s without a leader

**Found by** an independent tester (a model), on real processes.

**Symptom.** The worker exited without a drain, and the job rolled back.

**Cause.** A lack of contact with a leader ended the drain at once.

**Fix.** That applies only to a standby. An owner waits for its drain timeout.

**Cost.** An owner that is stopped after the coordinators takes that timeout to exit.

**Test.** `WorkerMembershipTest.abandonsADrainWithoutALeaderOnlyAtItsTimeout` replaces the test of the early exit.

**Rerun.** A drain without a rollback.
