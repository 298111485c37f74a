# Bug new: a fallback answered before a relative processing-time timer had fired again

**Found by** an independent tester (a model), on real processes.

**Symptom.** An event after the durable checkpoint registered a timer at `getProcessingTime()` plus 5 s, which fired before a replicated checkpoint. After the loss of an owner and its backup, the answer had the state from before the timer.

**Cause.** The replayed event registers its timer from the present, which is later than the lost checkpoint's time, so `KeyedEpoch.checkRegained` did not wait for it.

**Fix.** The log keeps for how long the job had run between the two checkpoints. `RegainTracker` waits for each timer that the replay registers within that duration, and for the timers that those register. Checkpoints carry the wait. The first version also awaited a restored fixed-rate timer that had caught up, and a tester measured 83 s of refusals after a store outage of 40 s. A restored timer's successor is now awaited only if its call reads `getProcessingTime()`, so not if it reads the system clock itself. Replaying with an earlier processing time was rejected: the original time of an event is unknown, so timers would fire early.

**Cost**, until [a later fix](bug-new-fallback-waits-for-timers.md). A fallback refuses queries for the longest such delay. With a periodic timer that is the whole lost duration plus 1 s, normally up to 11 s for each stage, which exceeds the limit of 5 s. After a store outage, the lost duration includes that outage. Recoveries from backups, and jobs without such timers, wait no longer than before.

**Test.** `DataflowFallbackTimerTest` and `ReplicationTransitionsTest`.

**Rerun.** `fallback_timers.py` passed, and `fallback_waits_for_outage_duration.py` served after 2 s.
