# Bug 36: a record was replayed without some of its headers

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The job saw 763 of 801 headers, and the record was removed.

**Cause:** `headers_truncated` did not make a record unreplayable, and the limit of 1 MiB applied to the encoded size.

**Fix:** A rejected record keeps up to 8 MiB of headers, and one with more is not replayed.

**Cost and limits:** Larger stored lines.

**Test:** `RejectedRecordStoreTest`. The tester's case passed on real processes, in one run.
