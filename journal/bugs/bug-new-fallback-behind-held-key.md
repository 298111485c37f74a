# Bug new: after a fallback, one held key made all keys refuse queries

**Found by** an independent tester (a model), on real processes. It was a regression of [the wait for a lost checkpoint's timers](bug-new-fallback-before-watermark.md).

**Cause.** A replay outruns its watermarks, so it held the event under a lower watermark than the first run. That kept the next stage below the lost watermark, whose timers it awaited.

**Fix.** Once a stage has regained its watermark, it treats held events as if they had arrived at the greatest watermark at which none is late and no timer of their key is due. The resulting limit travels beside the watermark. A later stage regains its own watermark up to that limit, and waits only for the timers that it has reached.

**Cost.** A progress element has 8 more bytes, and a fallback rewrites held events once. If a held key has an event or timer before the lost watermark, as when it fails only in the replay, the next stage answered without its timers after that time, until [a later fix](bug-new-fallback-held-key-timers.md).

**Test.** `DataflowFallbackWatermarkTest.regainsTheWatermarkUpToAHeldEventWithoutMakingItLate`.

**Rerun.** `held_key_blocks_fallback.py` passed: all healthy keys were answered 2 s after the kill, and 9 s after a restart of all nodes.
