# Bug: a short pause during a source or store outage refused all keys

**Found by** an independent tester (a model), on real processes. The fixes of bugs 96 and 104 caused it together. The cases of a hanging source and of the store were found by reading the code.

**Symptom.** An owner and its backup paused for 5 s while the source was unavailable. No key was answered 10 s later.

**Cause.** `PauseTimeouts` chose a fallback after 3.2 s, and the fallback waited for its input. A first fix looked for errors, but a source that hangs reports none, and the leader notices a store outage only after 2 to 4 s.

**Fix.** The early fallback needs evidence: no reader reports a failure, a listing of each source's splits that began in the last 1.2 s has succeeded, and the store has replied since the pause began.
Otherwise the leader keeps the timeout of 10 s.

**Cost.** The paused workers' keys can wait 10 s during an outage, and always if listing a source takes over 1.2 s. An offline partition needed [another fix](bug-new-offline-partition-fallback.md).

**Test.** `PausedWorkerScenarioTest`: `waitsForPausedCopiesWhileTheSourceIsUnavailable`, `...WhileTheSourceHangs` and `...IfTheStoreFailsAtTheSameTime`.

**Rerun.** `short_pause_refuses_all_keys.py` passed twice with the first fix, without a rollback.
