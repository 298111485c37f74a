# Bug: `restore --empty` dropped set-aside output of a deleted file

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The output became unreplayable, and the command claimed to read the deleted file again.

**Cause:** Only a start offset above 0 counted as skipped input.

**Fix:** Splits that are gone, recreated or dropped count too, and only existing splits are reported as read again.

**Cost and limits:** A restore of older state lists the splits once more.

**Test:** `RestoredRecordsTest.emptyRestoreKeepsOutputWhoseSplitNoLongerExists`. The tester's case passed on real processes, in one run.
