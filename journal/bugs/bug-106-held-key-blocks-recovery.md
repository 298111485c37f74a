# Bug 106: one held key kept a strict recovery from serving

**Found by** an independent tester (a model), on real processes.

**Symptom.** With `source.serve-while-behind: false` and two stages, no key was answered after a kill.

**Cause.** The gate waited for the later stage's lag, which includes the age of the held event.

**Fix.** The gate also accepts a barrier that has passed all of the worker's tasks with a recent source time. Answers still report the full lag.

**Cost.** Such a recovery ends only at its first barrier.

**Test.** `DataflowCatchUpTest.doesNotWaitForAnEventThatAnEarlierStageHolds`.

**Rerun.** A healthy key was answered after 1.2 s.
