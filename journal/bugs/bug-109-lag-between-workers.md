# Bug 109: `lag_ms` lost time that passed between workers

Found by [lease-witness](../lease-witness.md) and [audit-moves-and-guards](../audit-moves-and-guards.md). A tester (a model) showed the last part on real processes:
after a handoff to a worker whose wall clock was 60 s behind, `lag_ms` was 4,465 for a backlog of 18,906 ms.

| Part | Cause | Fix | Test |
|---|---|---|---|
| A hypervisor's pause | The paused worker converted times from before the stop with the clock offset from after it | Each shuffle frame returns the peer's bound on the offset. An offset above it shows a stop, which the link subtracts from earlier times (`PeerClock`) | `WitnessScenarioTest.lagOnARunningMachineIncludesThePauseOfAnother` |
| A saved time | A position or held key that was saved after a pause omitted it | Its conversion to wall-clock time subtracts the stops | `WitnessScenarioTest.lagAfterARecoveryIncludesAnEarlierPause` |
| Wall clocks | A split's position and a held key carry a wall-clock time, which the writer and the reader took from their own clocks | Both use the median of the coordinators' wall clocks, from the replies to heartbeats (`ClockSynchronizer`) | `ClockScenarioTest.lagIncludesAKeyThatFailedUnderAFutureWallClockAndHasMoved` |

Job time was considered for the last part. It stands still during an outage, so it would omit that, and it needs a new format.
A first design for the first part used only one-way readings. It cannot tell a delayed frame from a stop of the peer, which would hide a later local stop.

**Cost.** 8 bytes in each shuffle frame.

**What remains.** A barrier between the end of a pause and the next reply to a heartbeat, usually 100 ms, saves times without the pause. No local clock shows it by then.

The tester's case now gives 19,168 ms for a backlog of 19,137 ms. The pauses were tested only in the simulation.

**A regression.** The first version let every lease set the process's clock, so a standby's warm-up, whose grants are synthetic, set it to 1970. Seed 1719 showed a joiner's `lag_ms` of 223 for a backlog of 4.8 s.
Only the worker's own lease does that now (`ClockScenarioTest.warmUpOfAStandbyLeavesItsClusterTimeAlone`).
