# Bug 133: three scenarios passed only with some seeds

Found by running the scenarios with other seeds. The seed is now the system property `scenario.seed`.

| Scenario | Cause | Fix |
|---|---|---|
| `addsWorkersOfOneMachineTogetherAlthoughOneIsLateAfterTheQuarantine` | The product. `Rebalancer` looked for a machine's other workers among the unsuspected standbys. With a fast clock on the leader, the quarantine ended during the pause | It also waits for a suspected worker that has not failed. The test is unchanged |
| `stopsRemovingWorkersWhenSlownessFollowsKeyGroups` | The test. It slowed worker 1, which with the seeds 3, 4 and 5 inherits no key group, so its removal was right | It slows the new owner of a moved key group |
| `waitsForASlowReplayThatAdvances` | The test. It requires a replay of over 2 s, and the input of seed 4 took 1.86 s | Records cost 30 ms instead of 15, so the recovery must wait longer |

The first two pass with 59 of the seeds 1-60 each. With seed 32 and seed 34, the fault that prepares the scenario is never judged harmful, so nobody is removed and the scenario
does not begin. That was not examined further. The product's fix delays a join by at most the eviction timeout.

## All scenarios with the seeds 1-10

Six of about 5,000 runs failed, none on an invariant.

| Scenario | Seeds | Cause | State |
|---|---|---|---|
| `removesNoWorkerWhenWholeClusterIsSlow` | 9, 10 | The test. One worker had 1.5 times its share of the load, and the rebalancing counted as a removal | It requires that nobody is found unhealthy or removed, and permits one rebalancing |
| `drainsSlowWorkerAndReturnsKeyGroupsAfterQuarantine` | 5, 6 | The slow worker's backlog delayed the handoff's barriers: 25.6 and 25.3 s against the test's 25 s | Open; the limit is unchanged |
| `drainsDegradedMachineInOneHandoffAndDoublesItsQuarantine` | 4 | The machine was drained after the long period of 60 s instead of 15 s | Open |
| `relievesTheOwnerOfAHotKeyOnceAndWithoutARollback` | 6 | After one rebalancing, the state did not become `BALANCED` | Open |
