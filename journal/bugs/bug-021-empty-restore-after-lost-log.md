# Bug 21: `restore --empty` after a lost log dropped output and records

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 20 saved output records and 5 rejected records were gone, with exit code 0.

**Cause:** Only the restore of a checkpoint published the lost cluster's output and copied its records.

**Fix:** After a lost log, every kind of restore publishes the saved output that it will not produce again. It also keeps the rejected records whose input is gone (bug 31).

**Cost and limits:** If the highest manifest is unreadable, such a restore needs `--discard-unpublished-output`.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
