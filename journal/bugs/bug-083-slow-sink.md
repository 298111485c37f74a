# Bug 83: Output that needed over 60 s never committed

Found by an independent tester (a model). Under a producer quota, 0 of 8,500 records were committed in 240 s.

**Cause.** The transaction timeout doubled, but `max.block.ms` did not.

**Fix.** The defaults of `max.block.ms` and `delivery.timeout.ms` rise with it.

**Cost.** A failure is reported later while the timeout is raised.

**Test.** `TransactionTimeoutTest.sendsMayTakeAsLongAsTheTransactionUnlessConfigured`.

**Rerun.** 8,500 of 8,500 records.
