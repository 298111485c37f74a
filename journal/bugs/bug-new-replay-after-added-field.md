# Bug: a rejected event could not be replayed after its type gained a field

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Each replay failed with a missing field.

**Cause:** The record had no schema.

**Fix:** An upgrade converts rejected events as it converts held ones. They have their binary form and schema (bug 33).

**Cost and limits:** A record of 0.2.0 has no schema, and still fails.

**Test:** `RejectedRecordReplayTest`. The tester's case passed on real processes, in one run.
