# Bug: a rejected event was replayed into another input

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After an upgrade that reordered the inputs, a receipt counted as a shipment.

**Cause:** The record identified its input by the index.

**Fix:** A rejected event follows its input through an upgrade. It stores the inputs' names, and `InputMatcher` finds the present index or refuses.

**Cost and limits:** For a record of 0.2.0, only its source can correct the index.

**Test:** `RejectedRecordReplayTest`. The tester's case passed on real processes, in one run.
