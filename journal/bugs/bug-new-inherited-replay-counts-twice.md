# Bug: a restore listed a record that a former cluster's savepoint had applied

**Found by:** A tester (a model), on real processes.

**Symptom:** A replayed record of a deleted file counted twice after a lost log and a restore that skipped other input. Keeping replays across a lost log had exposed this.

**Cause:** The savepoint had no position in the file, which was taken for a file that came later.

**Fix:** Such a record is `ambiguous`. Checkpoint IDs cannot decide it, because restores give records new ones.

**Cost and limits:** An operator also decides about records of files that did come later.

**Test:** `RestoredRecordsTest`. The tester's case passed, in one run.
