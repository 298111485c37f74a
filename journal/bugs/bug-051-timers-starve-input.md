# Bug 51: due timers stopped input, barriers and handoffs

Found by an independent tester (a model). One timer that registered itself again, or timers that needed 120% of a task, stopped all events and checkpoints.

**Cause.** A task read no input while any timer was due.

**Fix.** After 150 ms of due timers, `TimerDriver` gives the input a quarter of the time. An event first fires its own key's due timers (bug 53), the forwarded watermark stays before the first unfired timer, and expiry waits for the timers that were due at a barrier. Retries no longer wait for other keys' timers. A timer that never advances would still precede all others, so `TimerLoopDetector` fails its call after 100,000 repetitions, which holds and names its key.

**Cost.** A job that registers the same timer over 100,000 times in a row on purpose must advance its timestamp.

**Test.** `DataflowTimerProgressTest.processesEventsAndBarriersWhileTimersAreAlwaysDue`, `DueTimersTest.holdsAKeyWhoseTimerKeepsRegisteringItself`.

**On real processes.** `timer_loop_stops_job.py` passed. `due_timers_starve_input.py` passed.
