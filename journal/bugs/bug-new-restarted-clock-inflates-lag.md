# Bug: a coordinator that restarted with a later wall clock raised every lag

**Found by:** a tester (a model), in a recorded run with clock jumps. It is a regression of the fix of bug 138.

**Symptom:** A follower restarted with its wall clock 1 h ahead. For 30 s, answers had a `lag_ms` of 3,600,000, although the true lag was under 0.5 s.

**Cause:** Across a restart, `ClockStops` compared that coordinator's wall clocks, and took the jump for a stop of the worker's clock. It did so although the uptimes of the other two excluded a stop.

**Fix:** A restart waits, and is dropped once a coordinator that kept running has answered a later heartbeat. Wall clocks count as soon as two restarts wait, which is before those two can grant a lease.
A second tester paused the worker during two restarts, which then answered the same heartbeat and counted for 30 s. They are now withdrawn at the third coordinator's reply to the next heartbeat.
If no uptime covers a period, a jump and a stop look alike. The worker then assumes the stop, so that `lag_ms` remains an upper bound (docs/leases.md).

**Test:** `ClockStopsTest.ignoresTheWallClockOfARestartThatAnotherUptimeCovers` and `withdrawsTheWallClocksOfTwoRestartsOnceAnUptimeCoversThem` fail without their fixes. Three further tests check that a real stop still counts by the second reply.

**Cost:** One map lookup for each reply to a heartbeat.
