# Bug 113: two kinds of move wait without a limit (open)

**Found by** the work in stragglers.md and handoff.md.

**Symptom.** In a store outage, a drain with unsaved output blocks later moves. Under a lasting backlog, a worker that was slow from its start stays.

**Cause.** A handoff cannot end while the leaving worker holds unsaved output (H4). The slow worker's measurements equal those of a healthy, saturated machine.

**Fix.** None.

**Test.** `DrainScenarioTest.drainsASecondWorkerWhileTheFirstWaitsForTheStore`, as an expected failure.
