# Bug 23: a failed `savepoint --stop` stopped the job later

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The command said "The job is not stopped", and the job stopped when the store returned.

**Cause:** The timeout cancelled only the outermost future.

**Fix:** A `savepoint --stop` that has timed out no longer stops the job. The leader checks for the cancellation before it proposes the stop.

**Cost and limits:** None.

**Test:** `StoreFaultScenarioTest`. The tester's case passed on real processes, in one run.
