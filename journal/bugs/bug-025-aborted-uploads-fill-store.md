# Bug 25: objects of aborted checkpoints filled the store

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After 60 s of aborted checkpoints, every later one failed for lack of space.

**Cause:** Retention deleted only below the latest durable checkpoint.

**Fix:** The objects of an aborted checkpoint are deleted at once. The log shows that it can no longer complete. Its manifest goes first, so that a restore without a log does not select it.

**Cost and limits:** One listing for each aborted checkpoint.

**Test:** `StoreFaultScenarioTest`. The tester's case passed on real processes, in one run.
