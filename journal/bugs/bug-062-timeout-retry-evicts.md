# Bug 62: the retry of a timed-out event evicted its worker

Found by an independent tester (a model). On an otherwise idle task, the automatic retry caused a quarantine and a rollback.

**Cause.** Any second hang in a row counted against the worker, also the retry of a call that was known to hang. The retries of two such keys did the same.

**Fix.** The retry of a failed item never counts against the worker.

**Cost.** None.

**Test.** `CallGuardTest.blamesTheWorkerForASecondHangUnlessItIsARetry`.

**On real processes.** `timeout_retry_evicts_worker.py` passed.
