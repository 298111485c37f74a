# Bug 82: A reader could miss a truncation on brokers before Kafka 2.7

Found by the audit in audit-ingestion.md (a model). Reproduced only with a fake broker of Fetch version 11, when retention has also deleted the last record that was read. By the code, discarding prefetched batches already restarts the validation.

**Cause.** Such a fetch cannot carry the last epoch, and nothing else checked it.

**Fix.** The reader then asks the leader for the epoch's end.

**Cost.** A few requests in that case.

**Test.** `PositionValidationTest.detectsATruncationByItsEpochIfRetentionHasDeletedTheLastRecord`.

**Rerun.** Not run with a real old broker.
