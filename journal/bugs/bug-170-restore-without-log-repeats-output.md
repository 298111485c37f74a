# Bug 170: a restore without the log repeated output

- **Found by** an independent tester (a model), with `takeover_publishes_late_manifest.py` and `failed_restore_becomes_latest_checkpoint.py`.
- **How it showed.** 100 output records appeared twice: when the old leader's manifest arrived during the restore, and when an earlier restore of a stopped job had failed after writing its manifest.
- **Cause.** The restore listed the manifests for the state, and again for the output. And no leader cancelled a failed import's ID while the job was stopped, so its manifest stayed the highest.
- **Fix.** Every step selects from the one listing that the takeover finds unchanged after its fence. A manifest that arrives later cannot complete (C8).
  `ImportCanceller` cancels a failed import's ID in the log, and then writes an empty object that names the cancelled range. `keyflow inspect` and a restore ignore the manifests in that range, also those that a former leader writes later.
- **Options that failed.** Deleting the manifest: a former leader can write it afterwards. A commit marker for each import: the imports of 0.3.0 have none, and must count.
- **Limit.** If the log is lost before a leader has written that object, the restore continues the import, which the store cannot tell from one that has committed.
- **Cost.** One empty object stays for each failed restore.
- **Test.** `FormerLeaderTest`: `restoreWithoutTheLogPublishesNoManifestThatArrivesAfterItsFence` and `restoreWithoutTheLogIgnoresAFailedRestore`.
