# Bug 27: a refused upgrade committed new files

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After the previous job was deployed again, status reported `SOURCE_DATA_LOST` for a file of the other directory.

**Cause:** A leader with another job fingerprint committed splits if any stored one matched.

**Fix:** A refused upgrade commits no files. Until an upgrade starts, such a leader adds only splits of an identity that the job reads, such as partitions of its topic, and moves no position.

**Cost and limits:** While only the coordinators have a new job, new files wait, with a wait reason.

**Test:** `AddedSplitRestoreTest`. The tester's case passed on real processes, in one run.
