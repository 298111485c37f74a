# Bug 17: an older copy of a cluster reused checkpoint IDs

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After `restore --take-over OWN_ID` on an older copy of the log and store, the sink skipped all 20 new output records as already published.

**Cause:** The copy continued from its own last ID.

**Fix:** `restore --take-over` with the cluster's own ID raises checkpoint IDs and attempt numbers by a million or more. The log entry that records the new location does that, so no failure of the import can come between the two. The margin grows with the age of the copy.

**Cost and limits:** Version 4 of the log. A copy with the same URI and addresses still cannot be told from its original.

**Test:** `RestoreOwnershipTest`. The tester's case passed on real processes, in one run.
