# Bug: a refused takeover discarded output

**Found by:** A tester (a model), by reading.

**Symptom:** `restore --take-over --discard-unpublished-output` with an old log was refused, but the log's waiting output was gone.

**Cause:** The output was marked as published before the claim, because a cluster publishes as soon as it owns its store.

**Fix:** The entry that records a successful claim also discards the output, and the cluster owns the store only from that entry.

**Cost:** None. The output stays discarded if the restore fails after the claim.

**Test:** `RestoreOwnershipTest.refusedTakeoverDiscardsNoOutput`. The case has no script.
