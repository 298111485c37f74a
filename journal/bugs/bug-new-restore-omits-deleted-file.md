# Bug: a restore dropped the events of a file that had come and gone

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The restore of an earlier savepoint exited with 0, without those events.

**Cause:** Only the savepoint's splits were checked.

**Fix:** A restore counts a file that was read and deleted since as missing input. It compares the replaced positions, and the log remembers the latest restore that dropped a split.

**Cost and limits:** That memory does not survive a lost log, and does not apply to another cluster's savepoint.

**Test:** `RestoreChecksTest`, `AddedSplitRestoreTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
