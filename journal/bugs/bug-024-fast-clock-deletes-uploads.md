# Bug 24: a fast wall clock deleted uploads in progress

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With the leader's clock 15 minutes ahead, nearly every checkpoint to a `file:` store was aborted.

**Cause:** The age of an upload was the difference of the node's and the file system's wall clocks.

**Fix:** A `file:` store deletes an upload only after it has seen it unchanged for 10 minutes of monotonic time.

**Cost and limits:** An abandoned upload stays until some process has listed the store for 10 minutes.

**Test:** `FileSystemStoreTest`. The tester's case passed on real processes, in one run.
