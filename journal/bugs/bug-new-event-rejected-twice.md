# Bug: an event that was rejected twice in one call was replayed twice

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Its count was 2.

**Cause:** Each `rejectEvent` wrote a record.

**Fix:** Only the first `rejectEvent` for an event stores it.

**Cost and limits:** The later causes are not kept.

**Test:** `RejectedRecordReplayTest`. The tester's case passed on real processes, in one run.
