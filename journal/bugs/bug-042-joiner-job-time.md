# Bug 42: a joining worker got job time 0

Found by an independent tester (a model). A worker joined just after a leader change. Nothing expired while it was a member, and half of the live keys lost their state when it left.

**Cause.** The leader estimated the job time from statistics, of which a new leader has none. Its fallback was a field that the log never sets.

**Fix.** A worker with key groups no longer takes the time from the leader in a handoff. Each ownership epoch has its own `JobClock`, which starts at the job time of the handoff's barrier; a joiner gets that with its key groups. Until then its sources report an unknown time, which expires nothing, and the keyed task stamps each write with at least its own reading. See bug 43 for the invariant.

**Cost.** Job time stands still while a handoff's barrier travels, so keys live that much longer.

**Test.** `DataflowExpiryTest.continuesTheJobTimeOnAJoinerWhosePlanHasNone`.

**On real processes.** `joiner_resets_ttl_clock.py` passed.
