# Bug: a takeover continued a cluster that was already replaced

**Found by:** A tester (a model), on real processes.

**Symptom:** After a second lost log, repeating the first `restore --take-over` command restored the first cluster's checkpoint, and published its successor's output again without notice.

**Cause:** `TakeoverCheck` accepted any cluster with a manifest or an owner record.

**Fix:** In a store with an owner, the named cluster must be an owner with checkpoints, or have the latest one. The error names the right cluster.

**Cost:** A predecessor's remaining checkpoints cannot be restored while its successor has any.

**Test:** `RestoreOwnershipTest.refusesToContinueAClusterThatWasAlreadyReplaced` fails without the fix. The tester's case passes on real processes.
