# Bug 38: `rejected replay` exited with 0 although every event failed

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a source was renamed, `failed_count` was 0 of 5, and the records lost their origin.

**Cause:** The split was looked up under the former name, and failures were recognized by their origin.

**Fix:** `rejected replay` counts the events that fail again after their source was renamed or their split removed. The origin follows the rename. A record without a present split is matched with failures that have no origin, and at a held key by its offset.

**Cost and limits:** None.

**Test:** `RejectedRecordReplayTest`, `ReplayOutcomeTest`. The tester's case passed on real processes, in one run.
