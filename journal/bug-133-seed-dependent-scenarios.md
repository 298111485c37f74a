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
| `drainsSlowWorkerAndReturnsKeyGroupsAfterQuarantine` | 5, 6 | The test. Its "gap" of over 25 s ignored the handoff's own durable checkpoint, and ended at the next periodic one | The 25 s now end at the handoff's durable checkpoint. The next must follow within 12 s, and none may be aborted. Their sum is no longer limited to 25 s. Seeds 1-30 pass |
| `drainsDegradedMachineInOneHandoffAndDoublesItsQuarantine` | 4 | The product. The steady rate is an average of 2.5 s, which was 14 records/s when the fault began. The usual 22 then counted as more input, which takes 60 s instead of 15 s | `SlownessHistory` adds the input's measured variation, at most 15%, as it did under a backlog. The scenario is unchanged, and passes with that change on the commit where it failed. `SlownessHistoryTest` fails without it |
| `relievesTheOwnerOfAHotKeyOnceAndWithoutARollback` | 6 | The test. The owner kept only the hot key group and its last split, which no plan takes, so `INDIVISIBLE` was right, at 1.21 times the mean load | It accepts that state for exactly one key group and one split. The limit of 1.25 is unchanged |

The product's fix has a cost: with uneven input, a rise of up to 1.725 times, instead of 1.5, does not excuse a delay. A deeper decrease before a fault still leads to the 60 s.

The hot key's scenario still fails with three of the seeds 1-30. With 30, the skew is below 1.25 from the start. With 14, the planned move gains 14%, and a rebalancing needs 15%.
With 12, a recipient ends at 1.26 times the mean and another worker at 0.76, and the planner finds no further move. That one is [open](bug-new-hot-key-imbalance.md).
