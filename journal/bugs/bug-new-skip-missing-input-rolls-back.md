# Bug: `restore --skip-missing-input` dropped served events

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Events that were read after the last durable checkpoint, from a file that was then deleted, left the state.

**Cause:** The restore stopped the job without a checkpoint.

**Fix:** `restore --skip-missing-input` saves the live state before it stops the job. If no checkpoint completes within a minute, it continues from the last one and prints the larger range.

**Cost and limits:** One checkpoint.

**Test:** `RestoreChecksTest`. The tester's case passed on real processes, in one run.
