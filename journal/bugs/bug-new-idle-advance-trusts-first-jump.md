# Bug new: idle advance made a split's first timestamp trusted at once

**Found by** an independent tester (a model), on real processes. It was a regression of following first jumps across tasks.

**Symptom.** With `withIdleAdvance` and two workers, a partition's first event was 8 h ahead. Once another partition became idle, its correct events were late.

**Cause.** A first jump is followed as far as other splits have advanced, and that included another task's advance to the wall clock.

**Fix.** A watermark also carries its time without idle advance, and first jumps follow only that. **Cost.** 8 bytes in a progress element.

**Test.** `DataflowLatenessTest.trustsNoFirstJumpByTheIdleAdvanceOfAnotherTask`.

**Behind a stage.** Another tester (a model) found the same loss where the idle source first passes a keyed stage, which forwarded its advanced watermark as that of events. A stage now forwards its input's time without idle advance, also once it is active again. `trustsNoFirstJumpByTheIdleAdvanceOfAnEarlierStage` shows both.
