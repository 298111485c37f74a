# Bug 19: deleted records of an added partition were skipped

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a restore, or an upgrade that renamed the source, 15 of 40 events were missing without a message.

**Cause:** A restore verified only the savepoint's splits. Discovery rewound a new partition only if its topic had positions under the source's present name.

**Fix:** Restores and source renames report the deleted records of a partition that was added since. `SplitMatch` starts such a split at its first offset, after it has moved the positions. A restore verifies those splits too, and any that the job has read since the checkpoint.

**Cost and limits:** Such a restore needs `--skip-missing-input`, also if the job never read the deleted records of a source that it gained later.

**Test:** `AddedSplitRestoreTest`, `SplitMatchTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
