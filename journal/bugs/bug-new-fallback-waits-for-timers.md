# Bug new: a fallback's wait for timers exceeded the limit of 5 s

**Found by** an independent tester's (a model's) recorded runs. It was a regression of [an earlier fix](bug-new-fallback-relative-timer.md).

**Symptom.** The loss of an owner and its backup refused keys for 6.3 s and 9.1 s. With a periodic timer, each stage waited for the whole unsaved duration.

**Cause.** The replay saw the present processing time, so each relative timer ran its whole delay again.

**Fix.** The replay runs under [the lost barriers' clocks](bug-new-fallback-revives-expired-key.md). An event sees the time of the barrier that first followed it, so its timer is never early and at most one barrier late. A timer sees its own timestamp.
Such timers are overdue at once, so they wait for the events that may delete them. That also ends the false firing of restored inactivity timers at the start of a fallback.

**Cost.** `getProcessingTime()` can be in the past during a fallback. While its input is out of reach, processing-time timers do not fire. Where times are unknown, the earlier wait remains (open: `fallback-unknown-times`).

**Test.** `DataflowFallbackClockTest`, with delays, periodic timers in two stages and inactivity timers.

**Rerun.** `fallback_timers.py` and `fallback_waits_for_outage_duration.py` passed. The recorded run of 9.1 s took 5.2 s, of which 3.2 s preceded the eviction, and passed with its slack of 1 s. Four more such fallbacks took 3.8, 4.3, 4.3 and 8.7 s. The last was the third in a minute, and the leader's rate limit delayed its eviction to 7.5 s.
