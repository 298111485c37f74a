# Bug new: a fallback fires a timer that was deleted just in time

**Found by** an independent tester (a model), among [the replay's wrong times](bug-new-unsafe-replay-times.md). It is open as `fallback-fires-deleted-timer`.

**Cause.** The history has only the barriers around an event. Take barriers at 1,000 and 1,250 ms, and a timer at 1,100 ms. An event at 1,050 ms deletes it, and one at 1,150 ms follows it. Both runs leave the same offsets and clocks, so no replay from that history can repeat both.

**Attempt.** Timers fired before an event only if they were due at its earlier barrier. That passed the test, but omitted the timer of the second run (`repeatsATimerThatFiredJustBeforeAnEvent`). It also failed 32 cases with periodic timers, of which 8 lacked timers that had fired. It was undone.

**Not tried.** Each barrier could list the keys that deleted a timer shortly before it was due. That list grows with the input, and the history is limited to 256 KiB.

**Test.** `DataflowFallbackClockTest.firesNoTimerThatWasDeletedJustBeforeItWasDue`, an expected failure.
