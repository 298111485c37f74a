# Bug 35: a failed event of sliding windows could not be replayed

**Found by:** An independent tester (a model), on real processes.

**Symptom:** It was rejected again, because open windows had supposedly counted it.

**Cause:** The rule for late events, which open windows do count, applied to all events of the stage.

**Fix:** A failed event of sliding windows can be replayed. Only a record that was late is refused, and it keeps that mark if it is rejected for another cause.

**Cost and limits:** A record that 0.2.0 has rejected again with the false cause cannot be told from a late one.

**Test:** `RejectedRecordReplayTest`, `RejectedRecordStoreTest`. The tester's case passed on real processes, in one run.
