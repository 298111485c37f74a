# Bug new: a hanging store and silent workers had no wait reason

**Found by** independent testers (models); the simulation then reproduced it.

**Symptom.** Status named no cause for up to 20 s of a hanging store, or while the leader waited for paused workers.

**Cause.** Only a failed store call or a stalled upload was reported, and only a silent majority.

**Fix.** `STORE_UNAVAILABLE` appears when the renewal of the ownership is 5 s late, and `UNHEALTHY_WORKER` for a member that is silent for 1 s.

**Cost.** None.

**Test.** `WaitReasonScenarioTest.reportsAStoreThatHangsBeforeAnUploadHasStalled` and `PausedWorkerScenarioTest.namesThePausedWorkersForWhichItWaits`.
