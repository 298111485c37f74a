# Bug: a missing catalog failed every `rejected` command for good

**Found by:** A tester (a model), on real processes.

**Symptom:** After a restore on an empty store, `list`, `replay` and `delete` failed.

**Cause:** Nothing replaced the catalog that the log names.

**Fix:** Every restore drops a missing or corrupt catalog, and the error names that remedy.

**Cost and limits:** A removed record that no sweep had blanked is listed again.

**Test:** `RestoredRecordsTest`. The tester's case passed, in one run.
