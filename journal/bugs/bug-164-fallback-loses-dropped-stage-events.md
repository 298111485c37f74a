# Bug 164: a fallback after a deployment lost the events of a dropped stage

**Found by** an independent tester (a model), on real processes.

**Symptom.** A deployment dropped a `mapAsync` stage without pending events. All workers were then killed, and 100 of 100 events that queries had shown were gone.

**Cause.** The deployment checked only its last barrier, which was replicated. The fallback restored the older durable checkpoint, whose offsets followed events that were still pending in the dropped stage.

**Fix.** The last barrier is saved if the new job drops a stage, also with `--discard-held-events`, which gives up only what is held at that barrier.
For any other deployment the whole plan is also made for the durable checkpoint, and the last barrier is saved if that plan is refused. So a later check needs no rule of its own (J2).
The entry that changes a stopped job now names the checked checkpoints too, and has no effect if another has completed meanwhile.

**Cost.** Such a deployment waits for one entry of the checkpoint log, and the new job repeats the input of that time.

**Test.** All three cases of `DeploymentTest.leavesNoCheckpointToFallBackToThatHasEventsInADroppedStage` fail without the fix.
