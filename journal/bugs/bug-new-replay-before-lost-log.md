# Bug: a record that was replayed before a lost log was forgotten

**Found by:** A tester (a model), in a random run on real processes.

**Symptom:** A later restore that skipped its input did not list it again.

**Cause:** A new cluster copied only the replays that its state lacked.

**Fix:** The restore after a lost log copies all replays into one finished replay of the new cluster, and keeps the ranges of superseded checkpoints.

**Cost and limits:** The copy stays for another 7 days.

**Test:** `RestoredRecordsTest`. The tester's random run passed with four seeds.
