# Bug: output that was set aside did not follow its sink

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a rename, its replay failed.

**Cause:** The record had only the sink's name.

**Fix:** Output that was set aside is replayed to the sink that now has its topic. The record has the URI.

**Cost and limits:** A record of 0.2.0 still goes by the name.

**Test:** `RejectedRecordStoreTest`. The tester's case passed on real processes, in one run.
