# Bug 59: an upstream stage with idle sources stopped a later stage's watermark

Found by an independent tester (a model). No window was emitted in 50 s of live input.

**Cause.** A stage with event time never reported itself idle, lest its first task to resume advance the next stage past the others' output.

**Fix.** If a later stage has other sources with event time, a task reports idleness once its input is idle and no key is held. The time before its first event-time timer travels beside the watermark, is merged by minimum, and limits every later stage. It passes on the time up to which that is confirmed, so the next `WatermarkGate` waits for tasks that only seem idle. While idle, its processing-time timers have the present as their timestamp. The first version ignored timers that were not due, and a tester showed that every open window was then late for the next stage. Reporting the first timer as an active watermark was rejected: a distant timer would advance a stage whose other input is idle.

**Cost.** As for an idle partition, the output of later events can be late. A progress element has 8 more bytes. A later stage still stops at an idle stage's first timer or open window: passing it would make that output late, and firing it would move a watermark without input. After 5 s, `SOURCE_LAG` names the stage, the time and `withIdleAdvance`.

**Test.** `DataflowLatenessTest.passesAnUpstreamStageWhoseSourceIsIdle`, `waitsForTheEventTimeTimersOfAnIdleUpstreamStage`, `passesAnIdleUpstreamStageWithAPendingEventTimeTimer` and `advancesUpToTheFirstTimerOfAnIdleStageBehindAnotherStage`.

**On real processes.** `idle_upstream_stage_stops_watermark.py` passed. `idle_stage_windows_are_late.py` passed.
