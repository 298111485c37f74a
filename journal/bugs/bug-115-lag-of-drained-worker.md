# Bug 115: status counted a drained worker's lag

**Found by** an independent tester (a model), on real processes.

**Symptom.** During a store outage, status showed a lag of 19 s while answers were current.

**Cause.** A worker that has handed over its key groups gets no more progress, but stays a member.

**Fix.** Only owners count for the job's lag.

**Cost.** None.

**Test.** `DrainScenarioTest.omitsTheLagOfADrainedWorkerThatWaitsForTheStore`.

**Rerun.** A lag of 50 ms.
