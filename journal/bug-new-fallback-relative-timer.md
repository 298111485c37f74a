# Bug: a fallback answers before a relative processing-time timer has fired again (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** An event after the durable checkpoint registered a timer at `getProcessingTime()` plus 5 s, which fired before a replicated checkpoint. After the loss of an owner and its backup, the answer had the state from before the timer.

**Cause.** The replayed event registers its timer from the present, which is later than the lost checkpoint's time, so `KeyedEpoch.checkRegained` does not wait for it.

**Not fixed.** No fix was tried. Waiting for such timers would refuse all keys for up to the time between the two checkpoints, beyond the limit of 5 s. The tester's control with absolute deadlines passed.

**Test.** `DataflowFallbackTimerTest`, expected to fail.
