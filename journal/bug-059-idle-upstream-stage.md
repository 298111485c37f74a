# Bug 59: an upstream stage with idle sources stopped a later stage's watermark

Found by an independent tester (a model). No window was emitted in 50 s of live input.

**Cause.** A stage with event time never reported itself idle, lest its first task to resume advance the next stage past the others' output.

**Fix.** If a later stage has other sources with event time, a task reports idleness once its input is idle, it has no event-time timer and no key is held. It passes on the time up to which that is confirmed, so the next `WatermarkGate` waits for tasks that only seem idle. While idle, its processing-time timers have the present as their timestamp. The first version ignored timers that were not due, and a tester showed that every open window was then late for the next stage. Reporting the first timer as an active watermark was rejected: a distant timer would advance a stage whose other input is idle.

**Cost.** As for an idle partition, the output of later events can be late. A stage with event-time timers or windows still holds back the next one until its own input or idle advance fires them, and status has no wait reason for that.

**Test.** `DataflowLatenessTest.passesAnUpstreamStageWhoseSourceIsIdle` and `waitsForTheEventTimeTimersOfAnIdleUpstreamStage`. `passesAnIdleUpstreamStageWithAPendingEventTimeTimer` shows the open part, and is expected to fail.

**On real processes.** `idle_upstream_stage_stops_watermark.py` passed. `idle_stage_windows_are_late.py` passed.
