# Bug new: a directory with a new file every 8 s closed no window

**Found by** an independent tester (a model), on real processes.

**Cause.** A split's first time is a jump, so each file held the watermark at its minimum until it was idle, after 10 s. By then the next file did.

**Fix.** A split follows its first jump at once, up to the watermark of an idle split of the same task. The source would reach that time anyway once the new split is idle.

**Cost.** With only such files, event time lags by the jump delay and one file for each source task. If a new split's latest record has a wrong, later time, and the split then pauses, it holds event time only at that sibling's time.

**Open** as `new-splits-delay-event-time`: event time still waits while each new split is its task's first, which a tester showed with 6 workers. `advancesWhileEachNewPartitionIsTheFirstOfItsTask` is expected to fail.

**Test.** `DataflowLatenessTest.advancesWhileSomeNewPartitionIsAlwaysInItsFirstJump`.

**Rerun.** `regular_files_stop_time.py` passed: the first window closed within 35 s.
