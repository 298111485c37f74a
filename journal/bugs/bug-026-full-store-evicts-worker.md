# Bug 26: a nearly full store evicted a worker

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The worker with the largest object was evicted, with a rollback.

**Cause:** Another worker's small object counted as proof that the store was writable.

**Fix:** A store without space evicts no worker. Java has no exception type for ENOSPC, so the decline's message is matched against the English texts of ENOSPC and EDQUOT, and status 507.

**Cost and limits:** A worker that alone exceeds a quota is reported, but not removed. A translated message is not recognized.

**Test:** `StoreFaultScenarioTest`. The tester's case passed on real processes, in one run.
