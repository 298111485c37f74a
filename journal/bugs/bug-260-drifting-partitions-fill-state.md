# Bug 260: partitions that drift apart in a backlog stop the job (open)

Found by `UndoSpillScenarioTest.recoversAlthoughTheDiskStallsInTheRollback`, which failed after the fixes of bugs 180 to 187.

**Cause.** Source tasks read a backlog at their own rates. The event-time timers of the partitions that are ahead wait for the slowest one's watermark, and fill the state.
The pause for memory stops all partitions, including the one whose records would fire those timers. In the scenario, the partitions were 7 s apart.

The bug is older than those fixes. On ed64f5b8 the same scenario stops for good once its producer runs about two minutes longer, with partitions 9 s apart. The test had ended before that.

**Why it is not fixed.** The pause must spare the partition that holds back the watermark, or reading must keep the partitions together. A source task does not know the job's least watermark,
and the routers merge the pause requests of all channels. Both fixes need a new field in the credit frames.

**Tests.** `DataflowMemoryPauseTest.readsThePartitionWhoseWatermarkWouldFreeTheState` is an expected failure. The scenario keeps its workload and its limit of 30 s, and is an expected failure only if it ends in `MEMORY_FULL`.
A second scenario moves the keys to a larger worker after the recovery, and requires the exact final state.
