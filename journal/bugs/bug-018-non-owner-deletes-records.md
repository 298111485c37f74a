# Bug 18: a copy deleted the owner's rejected records

**Found by:** An independent tester (a model), on real processes.

**Symptom:** `rejected delete --all` on a copy in `STORE_NOT_OWNED` deleted the running owner's files and catalog.

**Cause:** `RejectedRecordService` had no ownership check.

**Fix:** `rejected replay`, `delete` and `set-aside` are refused unless the cluster owns its store. They renew the claim first, and a removal checks the owner again before it commits and before it frees space.

**Cost and limits:** The commands fail during an outage of the store.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run.
