# Bug: a restore lost a recreated topic's held events and rejected records

**Found by:** A tester (a model), on real processes. A developer (a model) found the later cases by reading and with a randomized test.

**Symptom:** After one restore had accepted the new topic, a second dropped the held events. With `--empty`, it also made the rejected records unreplayable. After a first fix, the loss remained if the log was lost in between, or if the event had been set aside.

**Cause:** The drop was not recorded, and later only in the log. A held event has only its split's name, so one that was set aside got the new topic's identity.

**Fix:** An object in the store records each drop, and passes to savepoints and succeeding clusters. What derives from a held or replayed event is marked, and gets no identity. After a drop, a restore lists it as `ambiguous`.

**Cost and limits:** Older state then needs `--skip-missing-input`, and an operator also decides about held events of the new topic. Giving every keyed task all identities would tell them apart, but would enlarge each plan and handoff. That was not tried.

**Test:** `RestoredRecordsTest` and `RestoredRecordsModelTest`. The tester's two cases passed, in one run each.
