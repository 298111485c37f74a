# Bug 100: a handoff during a backlog leaked output quota

**Found by** an independent tester (a model), on real processes.

**Symptom.** `OUTPUT_BUFFER_FULL` paused the input permanently.

**Cause.** Parallel decodes charged their staged output to the attempt's quota, and nothing released it when a handoff's barrier dropped them.

**Fix.** Staged output is charged only when it is appended, so no path has to release it.

**Cost.** The output of the running decodes is not counted.

**Test.** `DataflowHandoffTest.releasesTheOutputOfDecodesThatAreRunningAtTheBarrier`.

**Rerun.** All input was read, and the output buffer ended empty.
