# Bug: a short pause during a source outage refused all keys

**Found by** an independent tester (a model), on real processes. The fixes of bugs 96 and 104 caused it together.

**Symptom.** An owner and its backup paused for 5 s while the source was unavailable. No key was answered 10 s later.

**Cause.** `PauseTimeouts` chose a fallback after 3.2 s, and the fallback waited for its input.

**Fix.** The leader keeps the timeout of 10 s if a reader or its own listing of splits has failed. The paused workers may be the only readers, so it lists the splits again before it decides.

**Cost.** The paused workers' keys can wait 10 s during a source outage. A source whose calls hang and have not failed yet still permits the early fallback; no test shows that.

**Test.** `PausedWorkerScenarioTest.waitsForPausedCopiesWhileTheSourceIsUnavailable`.

**Rerun.** `short_pause_refuses_all_keys.py` passed twice, without a rollback. It had failed twice with a first version that did not list the splits again.
