# Bug 34: an event with NaN or an infinity could not be replayed

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Each replay failed, and listed it as replayable again.

**Cause:** JSON has no such numbers, and the reader refuses the strings that stand for them.

**Fix:** Events with NaN or an infinity can be replayed. The replay uses the binary form (bug 33).

**Cost and limits:** A record that 0.2.0 stored has only JSON, and still fails.

**Test:** `RejectedRecordReplayTest`. The tester's case passed on real processes, in one run.
