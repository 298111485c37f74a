# Bug 15: a replaced cluster completed checkpoints and published

**Found by:** An independent tester (a model), on real processes.

**Symptom:** When its store returned, a replaced cluster completed a checkpoint, so 16 of 32 output records appeared twice. It also published a backlog that the takeover had discarded.

**Cause:** Ownership was checked every 2 s, before the actions that it permitted, and an outage extended it without a limit.

**Fix:** A replaced cluster completes no checkpoint and starts no publication. `OwnerCheck` reads the owner records after each manifest is written, and a takeover lists the manifests after it has written its record (bug 16), so one always sees the other, without a clock. Publications and deletions make the same check first.

**Cost and limits:** One listing and one read for each durable checkpoint, publication and sweep. A publication that is in progress at the takeover can still commit; the sink's progress keeps it from being repeated.

**Test:** `StoreFaultScenarioTest`, `RestoreOwnershipTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
