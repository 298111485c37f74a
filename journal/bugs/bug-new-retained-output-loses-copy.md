# Bug new: a drained worker's unsaved output lost its copy

**Found by** the simulation (seed 2112, M7). It is a regression from the fix of bug 113, and was not run on real processes.

**Symptom.** After a handoff of three drained workers ended without a durable checkpoint, one's output had no copy. Its loss at that moment would have needed the store.

**Cause.** The log retained only workers with unsaved output of their own. One without it left, although it held another's copy.

**Fix.** If any leaving or retained worker has unsaved output, all that leave are retained.

**Cost.** In a store outage, such a worker's drain waits for the store too.

**Test.** `HandoffTransitionsTest.retainsAllLeavingWorkersIfOneHasUnsavedOutput`. The seed passes.
