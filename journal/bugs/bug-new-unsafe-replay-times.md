# Bug new: a fallback's replay used recorded times where they were wrong

**Found by** an independent tester (a model), on real processes. The tester found the last by reading, and a unit test reproduced it. All but the fourth were regressions of [the replay under recorded clocks](bug-new-fallback-revives-expired-key.md).

| Symptom | Cause | Fix |
|---|---|---|
| A join's timer, and the expiry of its output, were 7 s early | Its events were replayed in reverse, and a call that only changed state did not advance its key's time | Every call does |
| Overloaded periodic timers kept all keys refused for over 60 s | Each saw its own timestamp, so the replay made calls that the first run had skipped | Timers that had run late catch up for 1 s, and then see the present |
| Completed sessions timed out | Above 20,000 deferred events, timers from recorded times fired before another split's events had deleted them | The limit is 100,000. Beyond any limit, calls see the present |
| One held key revived expired state in later stages | Any output might have been held, so it had no known time | Only barriers at which held events were applied count |
| A key expired although it had been renewed in time | A deduplicating stage emitted for the later duplicate, with that one's barriers | It tells later stages with its catch-up marker, and they expire no key before a call |

Unit tests reproduced three more regressions, two of them from the tester's leads. An inactivity timer fired in a long interval without barriers: such a key now sees the present. An event that had been retried saw the time of its arrival: it now sees that of the retry. A key expired whose renewal was held only in the replay: that now counts as postponed output.

A second tester found three more on real processes. Deferred keys with a late periodic timer were never released: their later timers now wait for the release. Output that another partition had overtaken came after the timer that it had deleted: such a key now sees the present. A failing event overtook its key's earlier events: failing keys are now deferred without event time too.

A comparison with the earlier code showed that timers from the system clock were no longer awaited. Such a call is now repeated, and its timer is awaited unless it stays the same.

**Open** as `fallback-fires-deleted-timer`. An event that had deleted a timer less than one barrier interval before it was due can still be replayed after it. Replaying at the present time never did that to a new timer, but fired every overdue restored timer before all events.

**Cost.** One hash table entry for each replayed key, up to 100,000 per task, and one byte in a progress element. Calls that see the present bring back the wait for their timers.

**Test.** `ReplayClockTest`, and `DataflowFallbackClockTest.repeatsEveryExpiryAfterAStageThatHoldsAnotherKey` and `keepsAKeyWhoseRenewalTheReplayDerivesFromALaterDuplicate`.

**Rerun.** The first tester's four scripts and the second's passed, once each. The overloaded job served 17 s after a restart of all nodes.
