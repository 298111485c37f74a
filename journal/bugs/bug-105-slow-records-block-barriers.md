# Bug 105: records that became slow stopped checkpoints

**Found by** an independent tester (a model), on real processes.

**Symptom.** After 600,000 fast records, records of 2 ms allowed no checkpoint in 70 s.

**Cause.** The queues were filled at the fast rate, and an aligned barrier cannot pass a record.

**Fix.** `QueueLimiter` measures the output and the time per byte of input, and the leader applies the least request to the queues and polls of all workers. After 15 s of processing before one barrier, the attempt fails, and the next starts with short queues. That happens only if the queues were filled under at least 8 times the new limit, so a job that is simply slow is not restarted repeatedly.

**Cost.** One rollback, which repeats up to 15 s of work. The limit doubles every 10 s once the records are fast again.

**Test.** `DataflowQueueLimitTest.completesCheckpointsAfterQueuedRecordsHaveBecomeSlow`.

**Rerun.** The longest time without a checkpoint was 16 s.
