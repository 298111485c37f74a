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
| `removesNoWorkerWhenWholeClusterIsSlow` | 9, 10, later 1 | The test. Its skewed keys give one saturated worker 1.52, 1.52 and 1.41 times the mean input, and the documented rebalancing counted as a removal. That raises the throughput from 43-53 to 73-78 records/s. Seed 1 had passed only because the planner found no move | Any move fails it, unless the producer's own counts show a worker above 1.25 times the mean and one rebalancing lowers that ratio. `movesNoKeyGroupWhenWholeClusterIsSlowAndEvenlyLoaded` has the original assertion. Both pass with seeds 1-60 |
| `drainsSlowWorkerAndReturnsKeyGroupsAfterQuarantine` | 5, 6; later 3 | The product, although the test was blamed first. Barriers took 5 s, and a periodic upload superseded the one that seeded the handoff | If alignments are that slow, the upload starts with the handoff, whose barrier gives it 3 s after the alignment. With the seeds 1-30, the greatest gap fell from 25.3 to 22.4 s. The test has its limit of 25 s again, beside newer assertions. It costs an earlier upload |
| `drainsDegradedMachineInOneHandoffAndDoublesItsQuarantine` | 4 | The product. The steady rate is an average of 2.5 s, which was 14 records/s when the fault began. The usual 22 then counted as more input, which takes 60 s instead of 15 s | `SlownessHistory` adds the input's measured variation, at most 15%, as it did under a backlog. The scenario is unchanged, and passes with that change on the commit where it failed. `SlownessHistoryTest` fails without it |
| `relievesTheOwnerOfAHotKeyOnceAndWithoutARollback` | 6 | The product, although the test was blamed first | [Fixed](bug-new-hot-key-imbalance.md). The test is that of 0.2.0 again |

The product's fix has a cost: with uneven input, a rise of up to 1.725 times, instead of 1.5, does not excuse a delay. A deeper decrease before a fault still leads to the 60 s.

## The seeds 1-10 again, at dc4f59cb

| Scenario | Seeds | Cause | Fix |
|---|---|---|---|
| `waitsForPausedCopiesIfTheStoreFailsAtTheSameTime` | 3 | The product. A reply of the store between the last heartbeat and the fault permitted the early fallback | The reply must come 500 ms after the silence began |
| `drainsAMachineWithLongStallsWithoutLosingABackup` | 4 | The product. Short stalls around one of 3.9 s, and a fast clock, made a silence of 4.2 s | A starved worker is evicted after 4.5 s. That leaves 0.5 s instead of 0.8 s of the limit for the promotion |
| `refusesQueriesWhileTheInputOfTheDiscardedCheckpointIsOutOfReach` | 4, 5, 9, 10 | The product. A failing record was retried every 500 ms, so queries resumed after up to 1.87 s | Every 200 ms while queries wait for it, as a source is |
| `drainsAMachineInOneHandoff` | 3, 4, 6, 7 | The product. The order of the drained workers depended on the run | They are sorted by name |
| `waitsLongerIfTheEvictionNeedsTheStore` | 2, 4, 6, 8 | The test. On a clock that is 2.4% fast, 75 s are 73.2 s | It measures on the leader's clock, with the same bounds |
| `reportsAMoveThatMakesNoProgress` | 5, after these fixes | The test. It checked every 10 ms for an object that the leader deletes at once | It checks every millisecond. Its fault and assertion are unchanged, and the seeds 1-20 pass |
