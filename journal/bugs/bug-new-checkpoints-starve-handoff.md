# Bug new: early checkpoints starved a handoff

**Found by** a review of the code (by a model); a test then reproduced it.

**Symptom.** With a full output buffer, a simulated drain took 13.7 s.

**Cause.** Each upload started in the step that ended the previous one, before the handoff could take its turn.

**Fix.** No upload starts while a prepared handoff waits for its barrier, which is uploaded itself.

**Cost.** None.

**Test.** `DrainScenarioTest.drainsAWorkerWhileCheckpointsRunBackToBack`.
