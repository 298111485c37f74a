# Bug: a replay that a lost log interrupted was kept twice

**Found by:** A developer (a model), by reading.

**Symptom:** A restore that skipped the record's input listed it more than once.

**Cause:** It was both in its file and in the object of each attempted replay.

**Fix:** Without a log, a record of a replay after the last committed catalog counts only if no file has it.

**Cost and limits:** Such a restore reads the files more often.

**Test:** `RestoredRecordsTest`. Not run on real processes.
