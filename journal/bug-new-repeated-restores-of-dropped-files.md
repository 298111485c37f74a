# Bug: repeated restores misjudge the records of dropped files

**Found by:** A tester (a model), in random runs on real processes.

**Symptom:** (1) After a restore of an older savepoint, a newer one listed a record that its state had. (2) A line that was rejected under two names of a file, which was then deleted, is listed twice. (3) Ambiguous copies of one event multiply with each restore. (4) In one run, after two lost logs and many restores, `--empty` listed no record for an event that had been replayed.

**Cause:** A dropped file leaves no position, and the event of its replay has no origin. The cause of (4) is not established.

**Fix:** (1) is fixed: the record is `ambiguous` unless it directly follows the savepoint. **The others are open** (`repeated-restores-of-dropped-files`), and no fix was attempted.

**Cost and limits:** An operator decides about more records.

**Test:** `RestoredRecordsTest`, with (2) as an expected failure. The random run was not repeated after the fix of (1).
