# Bug: an accepted truncation refused all keys, and a restore of many files never committed

**Found by** a tester (a model), on real processes. Both were regressions of unreleased fixes.

**Symptom.** After `restore --skip-missing-input` had accepted a truncation or a shortening edit, queries waited for the old end. With 6,500 files, a savepoint's restore stopped the job and exceeded the size of a log entry.

**Cause.** The log's own positions applied wherever the restore named none, also unreachable ones. Those that it named repeated each name and fingerprint.

**Fix.** The entry has only two offsets for each restored split, limited to what the source still has. The result also names unsaved input that a fallback can no longer read.

**Cost.** None.

**Test.** `ReplacedPositionsTest`. The tester's four cases passed, in one run each.
