# Bug new: after a fallback, answers lacked timers behind a held key

**Found by** a developer (a model), by reading. It was the remainder of [an earlier fix](bug-new-fallback-behind-held-key.md), listed as `fallback-held-key-timers`.

**Symptom.** After a fallback, a held key had an event or timer before the lost watermark. A later stage answered without its timers after that time, although they had fired before.

**Cause.** The later stage regained its watermark only up to the held item, and waited only for the timers below that. Either the event fails only in the replay, or the replay outruns its watermarks and holds timers that had preceded the failure.

**Fix.** A stage waits for all timers up to the lost watermark, and status names the held event and the remedies. So that a key that was already held causes no wait, a failing key is deferred, and its earlier timers fire first.

**Cost.** While an event fails only in the replay, and a later stage's timers depend on it, all keys are refused. That can also happen for a key that was already held, if its call times out, if the failing item is a timer in the past, or if it was late in a later stage or by less than one barrier.

**Test.** `DataflowFallbackWatermarkTest.servesOnlyWithAllTimersBeforeTheLostWatermark` and `doesNotWaitForAKeyThatTheLostCheckpointHeld`.

**Rerun.** On real processes, queries were refused with that reason, and answered again after a repair, a `set-aside` and a `restore`, one run each. `held_key_blocks_fallback.py` and `idle_input_blocks_fallback.py` still pass.
