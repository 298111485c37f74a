# Bug 31: a restore superseded the records of deleted input

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After `--skip-missing-input` or `--empty`, 5 listed records were unreplayable and 5 replayed ones were gone.

**Cause:** Records were superseded by their checkpoint ID alone.

**Fix:** A restore lists the rejected and replayed records of skipped input again, under new IDs. They move to the imported checkpoint and remember their former checkpoints, so a later restore of newer state keeps them too. Repeating the old replays was rejected: a record that failed again would be there twice.

**Cost and limits:** The restore reads the superseded records while the job is stopped, and holds a digest of each on the heap. Events that derive from timers have no origin and stay unreplayable. Later fixes: [reused names](bug-new-restore-reused-split-name.md) and [repeated rejections](bug-new-restore-keeps-record-twice.md).

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
