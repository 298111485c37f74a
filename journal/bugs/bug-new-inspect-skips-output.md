# Bug: `inspect` did not verify output

**Found by:** An independent tester (a model), on real processes.

**Symptom:** It called a checkpoint with a damaged output block valid.

**Cause:** It read only state blocks.

**Fix:** `keyflow inspect` verifies unpublished output and a savepoint's rejected records.

**Cost and limits:** It reads them.

**Test:** `CheckpointFormatTest`. The tester's case passed on real processes, in one run.
