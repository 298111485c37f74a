# Bug: a restore accepted a job that lacks a sink with unpublished output

**Found by:** A tester (a model) reported the lead, and the test below reproduced it.

**Symptom:** The restore succeeded, and the output could never be published.

**Cause:** Only an upgrade made that check.

**Fix:** A restore makes it too, unless `--discard-unpublished-output` is given.

**Cost and limits:** It reads the unpublished manifests.

**Test:** `RestoredRecordsTest.jobWithoutASinkOfUnpublishedOutputIsNotRestored`. It was not run on real processes.
