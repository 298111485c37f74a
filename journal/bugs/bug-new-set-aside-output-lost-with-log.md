# Bug: output that was set aside was lost with the log

**Found by:** An independent tester (a model), on real processes.

**Symptom:** If the store failed between the Kafka commit and the write of the omitted records, a restore without the log neither published nor listed them.

**Cause:** Only the log told which records a sink had omitted.

**Fix:** Output that is being set aside survives a lost log. The stored selection names its sink, and the restore reads it.

**Cost and limits:** None.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run.
