# Bug: a moved cluster published the output that it was to discard

**Found by:** An independent tester (a model).

**Symptom:** The tester suspected it from the code, and a unit test showed it: `restore --take-over OWN_ID --discard-unpublished-output` published that output.

**Cause:** The output was discarded after the import, but publication starts at the claim.

**Fix:** `restore --take-over` with the cluster's own ID applies `--discard-unpublished-output` before it claims the store.

**Cost and limits:** The output stays discarded if the restore then fails.

**Test:** `RestoreOwnershipTest`. The bug has no script.
