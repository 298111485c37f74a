# Bug 114: concurrent drains of the last two workers were both accepted

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of the commands never returned.

**Cause.** The check saw only the drains in the log.

**Fix.** It also counts those that the leader has accepted and not yet committed.

**Cost.** None.

**Test.** `DrainScenarioTest.refusesTheSecondOfTwoConcurrentDrainsOfTheLastWorkers`.

**Rerun.** One drain succeeded, and the other got status 409.
