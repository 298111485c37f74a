# Bug 194: an export and an import expired live keys

Found by three independent testers (models). After an earlier stop of 70 s, 100 of 100 keys with a TTL of 60 s were absent 19 s after their write.

**Cause.** `updated_at` is job time, which stands still while the job is stopped. An import had no job time, so its restore continued at the wall clock.

**Fix.** Each key's line has the checkpoint's `job_time`, and the import stores it, so every key keeps its age. Lines with different job times are shifted to the greatest.
An export of 0.3.0 has none, and cannot be told from a migration's lines. Such lines continue at their latest `updated_at`, which the job time had surely reached. A line without `updated_at` gets that time, so that adding one ages no other key.
The export also omits keys that had expired and were not swept yet, which an import with a longer TTL would have revived. The first version also omitted held keys, whose TTL does not run on the stage's time; an independent tester (a model) found that. [The options](../export-metadata.md) are in the journal.

**Cost.** 25 bytes for each key's line. `savepoint import` of 0.3.0 refuses the new field. In lines without `job_time`, the time between the latest `updated_at` and the restore no longer counts for the TTL.

**Test.** `ExportRoundTripTest.continuesTheJobTimeSoThatNoKeyAges`, and the three tests after it, and `StateMigrationTest.exportOmitsAnExpiredKeyUnlessItIsHeld`. On real processes: `import_expires_live_keys.py`.
