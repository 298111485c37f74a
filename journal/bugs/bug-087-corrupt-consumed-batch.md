# Bug 87: A corrupt batch before the position blocked its partition

Found by an independent tester (a model). After a restart, intact records were not read, and `restore` changed nothing.

**Cause.** The fetch that validates the position returns that batch.

**Fix.** The reader then fetches from the position and validates by the epoch. Merely skipping the batch could skip an abort marker.

**Cost.** One more fetch.

**Test.** `PositionValidationTest.continuesAfterACorruptBatchThatWasReadBefore`.

**Rerun.** The case passes on real processes.
