# Bug 53: events overtook due timers that were paused

Found by an independent tester (a model). While the output quota paused timers, thousands of scans saw an unfired timer before the watermark and deleted it with its alert.

**Cause.** Records must pass, because the barrier that frees the quota is behind them, and nothing fired their keys' timers first.

**Fix.** While any timer is due, a record first fires the due timers of its key, which a search of the due part of its key group's heap finds. Firing all timers would void the quota, and lowering the visible watermark would reopen emitted windows. Processing-time timers stop after 64 for one record, because a slow periodic one is always due.

**Cost.** One test for each batch. While timers are overdue, each record searches its key group's due timers.

**Test.** `DueTimersTest.firesOnlyTheDueTimersOfItsKeyBeforeARecord`.

**On real processes.** `records_overtake_paused_timers.py` passed.
