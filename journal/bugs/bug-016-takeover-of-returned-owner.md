# Bug 16: a takeover deposed an owner that had returned

**Found by:** An independent tester (a model), on real processes.

**Symptom:** An owner that restarted while the restore verified the state was deposed, and 20 output records appeared twice.

**Cause:** The challenge preceded checks of unbounded duration, and a claim that the store had failed was retried for the whole term.

**Fix:** A takeover is refused if the owner has returned at any time before the claim. `TakeoverCheck.fenceOwner` writes an owner record and then compares the store with what the challenge saw. An owner lists the records after each write of its own, and a failed claim is not retried.

**Cost and limits:** Two more listings of the store for each takeover.

**Test:** `RestoreOwnershipTest`. The tester's case passed on real processes, in one run.
