# Bug new: a file's rotation made a fallback lose its times

**Found by** an independent tester (a model), by reading. It was part of `fallback-unknown-times`.

**Symptom.** All nodes were killed, their input file was rotated, and they restarted. 104 of 120 answers changed: timeouts were omitted, and expired keys kept their state.

**Cause.** An attempt that moved a position to another split cleared the barrier history.

**Fix.** The split's offsets in the history move with its position (`BarrierHistories.moveSplits`). **Cost.** None.

**Test.** `ReplicationTransitionsTest.movesTheBarrierHistoryOfARenamedSplit` and `BarrierHistoriesTest`.

**Rerun.** No answer changed in six of eight runs. In the others 8 and 2 did, and so did up to 4 without a rotation. That was [another bug](bug-new-fallback-of-idle-job.md).
