# Bug: a restored broker's truncation went unnoticed behind an aborted transaction

**Found by:** a tester (a model), on real processes. 0.2.0 has it too.

**Symptom:** The job had read past an aborted transaction of 50 records. The broker's disk was restored from before it, and 100 records were committed. The job counted 49, and reported `RUNNING`.

**Cause:** A restored broker assigns the same leader epoch again, so only a record's checksum shows the truncation. `FetchQueue` sampled only delivered records, and the last of those preceded the truncation.

**Fix:** A skipped batch that advances the position, aborted or a marker, is sampled too. The stored form is unchanged.

**Test:** `PositionValidationTest.detectsARestoredClusterThatHasLostOnlyAnAbortedTransaction` fails without the fix, in both cases. The tester's script passes on real processes.

**Cost:** The first record of each aborted batch and each transaction marker is decoded, with one more check of its batch's checksum. Topics without transactions are not affected.
