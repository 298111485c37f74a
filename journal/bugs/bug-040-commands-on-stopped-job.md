# Bug 40: `set-aside` and `replay` succeeded on a stopped job

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Both exited with 0, and the event was still held.

**Cause:** A request to no workers returned an empty list.

**Fix:** Commands whose selection can include held events exit with 1 on a stopped job. They still handle the selected stored records.

**Cost and limits:** `rejected delete --all` on a stopped job exits with 1 too, unless `--kind` or IDs select only stored records.

**Test:** `StoreFaultScenarioTest`. The tester's case passed on real processes, in one run.
