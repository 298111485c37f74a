# Bug: a restore of the latest checkpoint verified no checksum

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With one damaged object, `restore --skip-missing-input` discarded the intact state of the workers. `savepoint --stop` did too.

**Cause:** Both stopped the job before anything read the stored state.

**Fix:** `restore` of the latest checkpoint and `savepoint --stop` verify the stored state before they stop the job. Only the script covers the savepoint.

**Cost and limits:** Each reads the state once more. Nothing yet makes the workers rewrite a damaged object.

**Test:** `RestoreChecksTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
