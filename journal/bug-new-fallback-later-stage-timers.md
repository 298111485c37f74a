# Bug: a fallback changes the processing-time timeouts of a later stage

**Found by:** an independent tester (a model), as `fallback-later-stage-timers`. It is open.

**Symptom:** Stage 1 has 50 keys with events in all partitions, and stage 2 has timeouts with margins of at least 2 s. After a fallback or a restart of all nodes, orders that were paid in time had timed out, cancelled ones were paid, and sessions had merged or split.

| Keys whose answer changed, in four recoveries | Before the replay under recorded clocks (dc4f59cb) | With it (aba32bb0) |
|---|---|---|
| Orders and sessions, one stage | 1,310 of 6,482 | 0 of 6,661 |
| Orders and sessions, two stages | 1,309 of 6,479 | 1,328 of 6,663 |
| Counters with a TTL, one and two stages | 118 of 3,774 | 0 of 3,898 |

The TTL check accepts an absent key, and no run was made without a fault.

**Cause, by reading:** A key's output must not go back in time, so `ReplayClock.getOutputRange` gives it the greatest barrier of that key so far. Once the replay has read one split ahead, the output of the other splits' events is dated too late.

**Attempt:** aae6dd21 repaired the case of a timer that is registered in the replay and deleted in time, but not these. Not tried: reading all splits barrier by barrier in a replay, so that no split is ahead.
