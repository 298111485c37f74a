# Bug: a held record disappeared with its source

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After the upgrade, no command showed it.

**Cause:** It stayed in a position that nobody read.

**Fix:** An upgrade that removes a source with held records is refused. A restore stores them as rejected records.

**Cost and limits:** The operator sets them aside first.

**Test:** `UpgradeCheckTest`, `RestoreChecksTest`. The tester's case passed on real processes, in one run.
