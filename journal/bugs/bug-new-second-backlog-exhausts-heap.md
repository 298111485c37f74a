# Bug: a second backlog with large output exhausted the heap

**Found by** an independent tester (a model) of the fix of bug 98, in 1 of 2 runs on real processes.

**Symptom.** A first backlog caused a rollback. A second one, 95 s later, ended the worker.

**Cause.** An attempt that started with the shortest queues never limited its output, although the queues grow again.

**Fix.** `QueueLimiter` sets the limit once the queues have grown and the output buffer is not full.

**Cost.** Each such backlog can cause a rollback.

**Test.** `DataflowQueueLimitTest.boundsTheOutputAfterTheMinimumQueueLimitHasGrown`.

**Rerun.** `second_backlog_exhausts_heap.py` passed, with one rollback for each backlog. An earlier run on an overloaded machine timed out before the cluster served, for an unknown reason.
