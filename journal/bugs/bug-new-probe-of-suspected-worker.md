# Bug: the leader deleted a starting worker's probe, and blamed its store

**Found by** a developer (a model), in a restart of all nodes on saturated cores.

**Symptom.** Status said that the object that a worker wrote "is not there", and the job started on two of six workers.

**Cause.** All six were briefly suspected. `StoreProofs` deletes the probes of workers that are no longer responsive standbys, but such a worker returns with the report that it has written its probe. This was read in the code and shown in a scenario; the run's log does not record deletions.

**Fix.** A probe is kept until its worker is accepted or its session ends.

**Cost.** A lost standby's empty probe stays until its session expires.

**Test.** `SharedStoreScenarioTest.keepsTheProbeOfAJoiningWorkerThatIsSuspected` fails without the fix.
