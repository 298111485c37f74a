# Bug 99: every handoff leaked heap

**Found by** an independent tester (a model), on real processes.

**Symptom.** After about 220 handoffs, a heap of 176 MiB was full and the job stalled.

**Cause.** An epoch's listener is an inner class of the `HandoffRun` that created it, which kept the previous epoch. That chained all epochs of an attempt.

**Fix.** Closing a handoff clears that reference.

**Cost.** None.

**Test.** `DataflowHandoffTest.keepsNoReferenceToEarlierHandoffs`.

**Rerun.** 350 handoffs without a stall, with 45 MiB in the old generation.
