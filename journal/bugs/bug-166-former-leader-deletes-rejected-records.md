# Bug 166: a former leader deleted all rejected records of the running cluster

- **Found by** an independent tester (a model), with `former_leader_deletes_rejected_records.py`.
- **How it showed.** A leader was paused in a cluster's first restore, and the next leader repeated it. When the former leader continued, 0 of 20 stored records were listed.
- **Cause.** `PredecessorRecords` wrote its copies under the names of the cluster's own files, before the restore had committed. To undo a failed restore, it first deleted every such file.
  The copies were unsafe too: a late restore of another checkpoint added or replaced files.
- **Fix.** The copies are output of the imported checkpoint, in an object with that restore's ID in its name. Only the publication of a committed checkpoint writes a file of rejected records, and a restore deletes nothing.
  What a failed restore of 0.3.0 has copied is released by a catalog that commits with the restore. Release 0.3.0 publishes and reads both, so this holds at feature level 1.
  `DroppedSplits` had the same mistake: it now deletes nothing, and also writes a name that has the digest of its content.
- **Options that failed.** A check of the term before the deletion: the pause can follow it. Keeping the names and listing the valid ones in a catalog: two restores of different checkpoints write one name with different lines.
- **Cost.** After a lost log, the records have new IDs, and are one file. One small object stays for each restore that drops a split.
- **Test.** `FormerLeaderTest`: `lateInitialRestoreKeepsTheRecordsOfTheRunningCluster`, `lateRestoreOfAnotherCheckpointNeitherAddsNorRemovesARecord`, `lateRestoreRemovesNoDroppedSplit` and `restoreOmitsTheCopiesOfAFailedRestoreOfRelease030`.
