# Bug 22: one refused record failed every restore after a lost log

**Found by:** An independent tester (a model), on real processes.

**Symptom:** No key was served, and the record could be neither listed nor set aside.

**Cause:** Publication without a log had no path for a refusal.

**Fix:** A restore after a lost log sets refused output aside and reports the count. `RemainingOutput` stores the selection before it publishes, so a repeated command omits the same records.

**Cost and limits:** The sink's later output passes those records without an operator's `set-aside`.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run.
