# Bug 29: manifests and the leader's work grew in a sink outage

**Found by:** An independent tester (a model), on real processes.

**Symptom:** At 6,720 unpublished checkpoints, the store had 1.2 GB and the control thread used 0.33 cores.

**Cause:** Each manifest named every unpublished checkpoint, and each step of the leader examined them all.

**Fix:** Manifests no longer grow during a sink's outage. Each names the latest unpublished checkpoint of each sink, and a restore without a log follows the chain. The publisher and retention examine the checkpoints only when those or the progress have changed. The figures were not measured again, and no test covers the work of a step.

**Cost and limits:** Version 4 of the manifest.

**Test:** `RestoreOwnershipTest`. The bug has no script.
