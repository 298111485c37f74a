# Bug new: a fallback waited for the deadlines of a key's later events

**Found by** an independent tester (a model), on real processes. It was a regression of waiting for timers from the system clock.

**Symptom.** Each event registered a processing-time timer at its own deadline, 9 s ahead. After the loss of two of three workers, all keys were refused for 8.9 s, until the last deadline.

**Cause.** A timer counts as fixed if a repetition of its call registers the same one. Only the call that deferred a key was repeated, so the timers of its later events were awaited. A key whose order of events and timers was unknown also counted as having read the time.

**Fix.** Each call of a deferred key that registers such a timer is undone and repeated after 2 ms (`SystemClockProbe`). A key counts as having read the time only if it has.

**Cost.** Those calls run twice. A key repeats at most 100, which prolongs a fallback by 0.2 s. If none of them followed the system clock, a later one that does is not awaited, and fires after queries have resumed.

**Test.** `DataflowFallbackDeadlineTest`.

**Rounded clocks.** Another tester's script showed that a timer at a whole second of the system clock stays the same in a repetition, so answers lacked timers that had fired. Checkpoints now record the greatest delay of a stage's timers. A timer that would have had a greater one at the call's first time has moved, and is awaited (`waitsForATimerFromTheRoundedSystemClock`). That does not help in a stage that has also had long timers, which is open as `fallback-omits-rounded-timer` (`waitsForATimerFromTheRoundedSystemClockAfterALongerTimer`, an expected failure).
