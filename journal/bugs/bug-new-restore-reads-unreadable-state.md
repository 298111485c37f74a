# Bug: an I/O error in the replaced checkpoint failed a restore

**Found by:** A tester (a model), on real processes.

**Symptom:** With one unreadable object, `restore --empty` and `--skip-missing-input` failed. The fix for dropped held events had caused this; it was never released.

**Cause:** The scan for held events took every I/O error for an outage of the store.

**Fix:** An object counts as damaged if three reads fail while the store still reports its size.

**Cost and limits:** Its held events are not kept.

**Test:** `UnreadableStateRestoreTest`. The tester's case passed, in one run.
