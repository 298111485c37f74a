# Bug: a restore dropped the events of a removed source

**Found by:** An independent tester (a model), on real processes.

**Symptom:** It said that it would read them again, and nothing did.

**Cause:** Positions of absent sources were not checked.

**Fix:** A restore counts the input of a source that was removed since as missing.

**Cost and limits:** It needs `--skip-missing-input`.

**Test:** `RestoreChecksTest`. The tester's case passed on real processes, in one run.
