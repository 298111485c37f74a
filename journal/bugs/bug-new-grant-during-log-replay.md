# Bug: a restarted coordinator granted a lease during the replay of its log

- **Found by** `ChaosIT.aShortScheduleViolatesNoPromise`, in one of two runs. After `stale-grantors` and `kill-leader`, a deposed worker answered eight queries for attempt 3 within 220 ms, 14 s after attempt 4 had served (P4).
- **Cause.** Attempt 4 was in the leader's log alone: one follower had missed it, and the other had an old disk. The restarted leader counted as caught up once it had applied its *peers'* last entry.
  Between that entry and attempt 4, it granted for attempt 3, which with the stale follower made a majority. The event logs fit this, but do not record grants. 0.2.0 has the same condition.
- **Fix.** `StartupGate` also requires the member's own last entry at its start, or an entry of a later term.
- **Cost.** A restarted coordinator is ready a few entries later.
- **Test.** `StartupGateTest.allowsAnswersOnlyAfterApplyingTheEntriesThatOnlyItsOwnLogHas`. The window on real processes is milliseconds, so a passing chaos run shows little.
