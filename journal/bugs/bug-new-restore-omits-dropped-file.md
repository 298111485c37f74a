# Bug: a savepoint's restore omitted a deleted file without notice

**Found by** a tester (a model), on real processes.

**Symptom.** A file was read after a savepoint and deleted. The restore needed no option, and dropped its events, also held and rejected ones. That took a lost log, a move to another cluster, files with one header line, or a directory that was empty at the savepoint.

**Cause.** Only the log knew of an earlier drop, and only for its own savepoints. A present drop was recognized by the first line, and only in a source that had other known files.

**Fix.** The store records drops with their identities. The replaced positions are matched with the files' content, as the restored ones are.

**Cost.** A restore of older or empty state verifies the replaced positions too. An unrelated cluster's savepoint with a lower ID than the last drop needs `--skip-missing-input`.

**Test.** `RestoreChecksTest`, `ReplacedPositionsTest`, `SkippedInputTest` and `SharedHeaderRestoreTest`, which all failed with the fixes reverted. The tester's five cases passed, in one run each.
