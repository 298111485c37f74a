# Bug 98: queued records with large output exhausted the heap

**Found by** an independent tester (a model), on real processes.

**Symptom.** 8,000 waiting events with 500 KB of output each ended the worker with an `OutOfMemoryError`, at every start.

**Cause.** A full output buffer pauses only the sources. Queued records must be processed, because the barrier that frees the buffer is behind them, and queues were limited only in input bytes.

**Fix.** `QueueLimiter` measures the output and the time per byte of input, and the leader applies the least request to the queues and polls of all workers. If output reaches a third of the heap first, all tasks stop and the attempt fails, which returns the queued records to the source. Queries are answered until the next attempt starts.

**Cost.** One rollback when such a burst meets long queues, and shorter queues on all workers while the output buffer is the bottleneck. The buffer can still exceed `shuffle.output-buffer-size`, up to that third.

**Test.** `DataflowQueueLimitTest.boundsTheOutputOfQueuedRecords`.

**Rerun.** All 8,000 events were counted without an exit. The most buffered output was 607 MiB.
