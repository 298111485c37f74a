# Bug: restoring a newer savepoint dropped a replay

**Found by:** An independent tester (a model), on real processes.

**Symptom:** An older savepoint had rejected a record again. That copy was replayed and the first deleted, so the newer savepoint had neither.

**Cause:** The replayed copy was superseded.

**Fix:** Restoring a newer savepoint after an older one loses no replayed record. A superseded record is kept if the savepoint lists it and its original is gone.

**Cost and limits:** A retained checkpoint has no such list.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run.
