# Bug 32: a removed source's records went to another source

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 10 events were counted twice.

**Cause:** The only assigned split of the same name was taken for a rename.

**Fix:** A replay no longer gives a removed source's records to another source of the topic. The coordinator, which also has the positions of removed sources, marks a record whose partition has several.

**Cost and limits:** If one of two sources of a topic is renamed, its records need the former name, as before.

**Test:** `RejectedRecordReplayTest`, `RejectedRecordStoreTest`. The tester's case passed on real processes, in one run.
