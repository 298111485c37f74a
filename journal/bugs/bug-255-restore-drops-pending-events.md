# Bug 255: `restore --drop-stage` discarded pending events

Found by an independent tester (a model), with `restore_drops_pending_events.py`: 100 of 100 events of a `mapAsync` stage were neither applied nor listed.

**Cause.** The restore looked for held events in the checkpoint that was the latest at its start. It then took another checkpoint, and imported that one with an empty set of stages with held events.

**Fix.** `CheckpointImport` checks the manifest that it imports, after the job has stopped. The earlier check remains, so that most refusals stop no job.

- **Cost.** The dropped stages' held events are read twice.
- **Test.** `DroppedStageRestoreTest.isRefusedIfTheStageGetsHeldEventsBeforeTheJobStops`.
