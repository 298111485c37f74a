# Bug new: a replaced cluster that took its store back ignored its successor

**Found by:** A tester (a model), on real processes.

**Symptom:** Cluster B replaced A and stopped. A returned with its log and ran `restore --take-over B_ID`. It restored its own old checkpoint, so the attempt fell from 1000101 to 3, and B's output was published twice without notice.

**Cause:** A restore reads the predecessor's checkpoint, output and numbers only if the log has no checkpoint.

**Fix:** `TakeoverCheck.selectPredecessor` refuses to replace another owner if the store has a checkpoint above the last ID of a log that has checkpoints. The error names the procedure for a lost log.

**Cost:** The operator removes the old log first, also to restore a savepoint.

**Test:** `RestoreOwnershipTest.replacedClusterTakesItsStoreBackOnlyWithAnEmptyLog` fails without the fix.
The tester's case, extended by the refusal and its remedy, passed on real processes in one run: each record was published once, and the attempt rose from 1000171 to 2000411.
