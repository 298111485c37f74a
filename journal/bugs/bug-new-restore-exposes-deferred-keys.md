# Bug new: a restore in a stalled fallback gave healthy keys a non-retryable error

**Found by** a tester (a model), on real processes, in two of two runs. It was a regression of the replay under recorded clocks.

**Symptom.** For up to 1 s after `keyflow restore`, keys answered with the error of a held key, and an empty cause.

**Cause.** Without regain times, `HeldKeys.rebuildIndexes` treated deferred keys as held, and the job served before they were applied.

**Fix.** They stay deferred, and are released at once. Their task forwards its catch-up marker only after them. A worker can still serve earlier, after its timeout of 1 s, so a read of a deferred key is refused as retryable.

**Test.** `DataflowDeferredEventTest.appliesThemBeforeItServes` and `refusesTheKeyAsBusy`.

**Rerun.** On real processes, two runs had no non-retryable error in 22,600 and 22,800 answers.
