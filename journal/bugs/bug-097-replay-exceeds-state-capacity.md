# Bug 97: new input took the memory that a replay needed

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a fallback at 80% of the capacity, state grew to 100% and the replay of a hot partition never ended.

**Cause.** A replay may use the last tenth of the capacity. Splits that had reached their regain offsets read on, and used it.

**Fix.** Until its worker has all catch-up markers, a source task sends at most one queue of input beyond the regain offsets. It then reads only the splits that still replay, through `SubsetReader`.

**Cost.** A seek for each split that finishes. While one partition blocks a fallback, the input of the others waits too.

**Test.** `DataflowCatchUpTest.leavesTheRemainingMemoryToASplitThatStillReplays`.

**Rerun.** The input paused at 87.9% to 91.2% of the capacity.
