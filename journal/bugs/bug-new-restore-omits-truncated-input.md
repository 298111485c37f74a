# Bug: a restore omitted truncated input, and lost its records

**Found by** a tester (a model), on real processes.

**Symptom.** A split lost its end after a savepoint. Restoring that savepoint or empty state reported nothing, and dropped the held and rejected records of that end. A deleted file was also unreported if it had the header and the former name of a rotated one.

**Cause.** Only the restored position was verified. Deleted files were compared with the savepoint's names from before the rename.

**Fix.** A truncation of a replaced position is reported and recorded like a dropped split, and the records of its topic or file become `ambiguous`. Names are compared after the positions have moved.

**Cost and limits.** An operator also decides about the records of the topic's other partitions. A shortened file is reported without a refusal, because removing a wrong line looks the same.

**Test.** `ReplacedPositionsTest.reportsTruncatedInputAndKeepsItsRecords` and `SharedHeaderRestoreTest`, which both failed with the fixes reverted. The tester's four cases passed, in one run each.
