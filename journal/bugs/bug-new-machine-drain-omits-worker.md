# Bug new: a machine's drain omitted an evicted worker

**Found by** an independent tester (a model), on real processes.

**Symptom.** The command succeeded, and the worker owned key groups 12 s later.

**Cause.** It selected only members and responsive standbys.

**Fix.** It selects every known process of the machine that has not ended. A process that starts later is still a new worker.

**Cost.** None.

**Test.** `DrainScenarioTest.drainsAWorkerOfTheMachineThatAPauseHasEvicted`.

**Rerun.** Both workers stayed drained.
