# Bug 37: a fast wall clock deleted the copies of replays

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After the clock was 8 days ahead for 5 s, a restore could not repeat them.

**Cause:** One reading of the wall clock decided the expiry.

**Fix:** The copies of replays expire after 7 days of running time, whatever the wall clocks say. Leaders add their monotonic time to a counter in the log.

**Cost and limits:** One log entry every 10 minutes while replays are retained. Replays of 0.2.0 stay for 7 days from the upgrade.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run.
