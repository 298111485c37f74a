# Bug: `set-aside` waited for the recovery that its record blocked

**Found by:** A tester (a model), on real processes.

**Symptom:** The command idled for 30 s while all keys were refused, and `list` omitted the record.

**Cause:** Both required a job that serves.

**Fix:** Only a repeated try waits. A listing asks the workers during a recovery too.

**Cost and limits:** Such a listing waits up to 1 s for them.

**Test:** `HeldEventRecordsTest`. The tester's case passed, in one run.
