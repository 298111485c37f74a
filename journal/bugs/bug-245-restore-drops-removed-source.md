# Bug 245: a restore dropped the events of a removed source without a report

Found by an independent tester (a model), with `restore_drops_input_of_removed_source.py`. A source was added after a savepoint, read and removed. The savepoint's restore succeeded without `--skip-missing-input`, and 300 of 400 saved events were gone.

**Cause.** Input of a source that the job lacks was reported only for positions of the restored manifest. That had none for this source, or had them under an earlier name.

**Fix.** `RemovedSources` also reports the replaced positions that no source of the job continues. It first moves them to their present names, so that a restore into a job that reads the same data under another name is not refused.

- **Cost.** Such a restore now needs `--skip-missing-input`. It lists the sources once more.
- **Test.** `RemovedSourceRestoreTest`.
