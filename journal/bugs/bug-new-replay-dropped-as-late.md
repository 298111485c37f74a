# Bug: `LatePolicy.DROP` destroyed replayed events

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The command exited with 0, and the event was neither applied nor listed.

**Cause:** A replayed event has its original time, so it is nearly always late.

**Fix:** A replayed event that is late is rejected again, not dropped. The sign bit of its source offset marks it through stages and held keys.

**Cost and limits:** None for other events.

**Test:** `RejectedRecordReplayTest`. The tester's case passed on real processes, in one run.
