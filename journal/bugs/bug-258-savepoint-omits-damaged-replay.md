# Bug 258: a savepoint succeeded without the records of a damaged replay

Found by an independent tester (a model), with `savepoint_omits_queued_replay.py`. The object of a queued replay was corrupt. `savepoint --stop` succeeded, and a new cluster listed 0 of its 20 records.

**Cause.** A savepoint shared the restore's reader, which skips a damaged replay. A restore asks for `--skip-missing-input` first, but a savepoint asked for nothing.

**Fix.** The savepoint fails, and names the object and the remedies.

- **Cost.** No savepoint is possible until the object is repaired or given up.
- **Test.** `RestoredRecordsTest.savepointFailsIfAQueuedResubmissionIsCorrupt`.
