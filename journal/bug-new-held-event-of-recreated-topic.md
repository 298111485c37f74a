# Bug: a restore lost a recreated topic's held events and rejected records

**Found by:** A tester (a model), on real processes.

**Symptom:** After one restore had accepted the new topic, a second dropped the held events. With `--empty`, it also made the rejected records unreplayable.

**Cause:** The first restore did not log that it had dropped input, and a held event has only its split's name.

**Fix:** The first restore logs it. An empty restore judges records by their split's identity. A held event that can precede the drop is listed as `ambiguous`.

**Cost and limits:** Older state then needs `--skip-missing-input`. **Still open** (`held-event-of-recreated-topic`): a lost log forgets the drop, so a held event whose offset the new topic has reached is lost. A fix needs the split's identity in each held event, which keyed tasks do not have.

**Test:** `RestoredRecordsTest`, with that case as an expected failure. The tester's two cases passed, in one run each.
