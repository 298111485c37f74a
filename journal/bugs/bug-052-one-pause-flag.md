# Bug 52: a later stage's pause stopped the timers and retries of earlier stages

Found by an independent tester (a model). `MEMORY_FULL` never ended because the timers that remove state did not fire. Under `HELD_EVENTS_FULL`, an earlier stage retried nothing.

**Cause.** Credit carried one flag for all causes, and a stage took it for an exhausted output quota.

**Fix.** Credit carries a `PauseRequest`: full memory pauses sources, the held limit also timers, and only the output quota pauses retries.

**Cost.** An earlier stage's timers can add state to a later stage whose memory is full, as its own timers can.

**Test.** `DataflowTimerProgressTest.firesTheFirstStagesTimersWhileMemoryIsFull` and `retriesInTheFirstStageWhileTheSecondIsAtItsHeldLimit`.

**On real processes.** `memory_pause_stops_timers.py` passed. `held_limit_stops_upstream_retries.py` passed.
