# Bug: older state answered before it had regained added splits

**Found by:** A tester (a model), on real processes.

**Symptom:** After a restore of a savepoint, answers lacked checkpointed events of a file or partition that was added since, and after a lost log of any split.

**Cause:** Only a split that both the savepoint and the log had, under one name, got a regain offset.

**Fix:** The restore adds the missing splits at their starts, and logs the replaced positions under their present names. After a lost log, they come from the highest manifest.

**Cost and limits:** Queries are refused until that input is read again. The restore verifies the replaced positions too.

**Test:** `AddedSplitRestoreTest`. The tester's cases for a partition, a file and a lost log passed, in one run each.
