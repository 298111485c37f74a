# Bug 59: an upstream stage with idle sources stopped a later stage's watermark

Found by an independent tester (a model). No window was emitted in 50 s of live input.

**Cause.** A stage with event time never reported itself idle, lest its first task to resume advance the next stage past the others' output.

**Fix.** If a later stage has other sources with event time, a task reports idleness once its input is idle, its due timers have fired and no key is held. It passes on the time up to which that is confirmed, so the next `WatermarkGate` waits for tasks that only seem idle. While idle, its processing-time timers have the present as their timestamp.

**Cost.** As for an idle partition, later output can be late, including that of event-time timers that were waiting.

**Test.** `DataflowLatenessTest.passesAnUpstreamStageWhoseSourceIsIdle`.

**On real processes.** `idle_upstream_stage_stops_watermark.py` passed.
