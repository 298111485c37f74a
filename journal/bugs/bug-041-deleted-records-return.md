# Bug 41: deleted records returned after a lost log

**Found by:** An independent tester (a model), on real processes.

**Symptom:** All 5 were listed again.

**Cause:** The restore published the last checkpoint's rejected records again, which wrote their file again.

**Fix:** Deleted records stay deleted after a lost log. The restore skips the files that a catalog covers.

**Cost and limits:** None.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run.
