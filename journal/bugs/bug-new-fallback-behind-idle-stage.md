# Bug new: a fallback never served after an event for an idle earlier stage

**Found by** an independent tester (a model), on real processes. It was a regression of [the wait for a lost checkpoint's timers](bug-new-fallback-before-watermark.md).

**Cause.** The later stage's watermark had advanced while the earlier stage was idle. In the replay, that stage had an open window from the start. Its watermark limited the regained one, so the awaited timers could not fire.

**Fix.** Only [held events](bug-new-fallback-behind-held-key.md) limit a regained watermark.

**Cost.** None beyond that fix.

**Test.** `DataflowFallbackWatermarkTest.regainsAWatermarkThatHadPassedAnIdleStage`.

**Rerun.** `idle_input_blocks_fallback.py` passed: all keys were answered 2 s after the kill.
