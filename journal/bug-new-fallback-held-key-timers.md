# Bug: after a fallback, answers lack timers behind a held key (open: `fallback-held-key-timers`)

**Found by** a developer (a model), by reading. It is the remainder of [an earlier fix](bug-new-fallback-behind-held-key.md).

**Symptom.** After a fallback, a held key has an event or timer before the lost watermark. A later stage answers without its timers after that time, although they had fired before. `lag_ms` includes the held event's age.

**Cause.** The later stage regains its watermark only up to the held event.

**Why it is open.** Firing the timers would make the held event's output late. Waiting for them, as the code did before that fix, refuses all keys for as long as one key is held.

**Test.** `DataflowFallbackWatermarkTest.servesOnlyWithAllTimersBeforeTheLostWatermark`, an expected failure. A fix must also change the second case of `regainsTheWatermarkUpToAHeldEventWithoutMakingItLate`, which asserts the present answer.
