# Bug new: a directory with a new file every 8 s closed no window

**Found by** an independent tester (a model), on real processes.

**Cause.** A split's first time is a jump, so each file held the watermark at its minimum until it was idle, after 10 s. By then the next file did.

**Fix.** A split follows its first jump at once, as far as the other splits have advanced. A first fix looked only at the idle splits of the same task, and a second tester showed that event time still stopped with 6 workers (`new-splits-delay-event-time`). The first jumps now travel in the watermark, and the keyed task applies them after it has merged all input. Later jumps still wait for their delay. A new split without a time also no longer cancels the watermarks that wait in `WatermarkGate`.

**Cost.** 8 bytes in each watermark. With only such files, event time lags by the jump delay. If a new split starts with a wrong, later time and then pauses, it holds back no other split until its next record.

**Tests.** `DataflowLatenessTest.advancesWhileEachNewPartitionIsTheFirstOfItsTask`, an expected failure before, and `...AndNoneBecomesIdle`; `SplitWatermarkTest`; `WatermarkGateTest`.

**Rerun.** The first window closed within 35 s with 6 workers. With 4 workers it took 42 s, and 35 s with a new file every second, each with the same header.
