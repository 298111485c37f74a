# `restart-on-saturated-cores` and `join-on-saturated-cores`

Their later fixes are in [eviction-table](../eviction-table.md#saturated-cores).

**Found by** a tester (a model), in recorded runs. A developer (a model) repeated them with that recorder: 9 nodes, Kafka, the clients and two busy loops on 4 cores.

Those runs also showed [late pushes](bug-new-first-error-blocks-pushes.md) and [a deleted probe](bug-new-probe-of-suspected-worker.md), which are fixed.

## The restart

It took 47 and 52 s (limit 30 s). The phases of the second, with Ratis's log:

| Phase | Duration |
|---|---|
| The JVMs start, load Raft and pass the start-up gate | 22 s |
| Elections of 11 terms. Votes and heartbeats miss their timeout of 150 to 300 ms | 14 s |
| Workers join and restore | 6 s |
| They replay the input that arrived meanwhile | 10 s |

**Attempt.** Election timeouts were four times as long for a coordinator's first 30 s. The election then needed at most two terms, but the restart took 50 s in one run, because the other phases grew. The change would slow every other restart, and was dropped.

**Test.** `OverloadScenarioTest.servesWithinTheLimitAfterARestartOnSaturatedCores`, an expected failure, serves after 36 s, and its control after 26 s. It shows only the replay's part. The simulation runs neither a JVM's start nor Ratis, so they are a fixed delay of 25 s.

## The join

The tester reported it as a drain of all but one worker. In two repetitions, no key waited for over 0.7 s during the drains, but for 2.5 and 1.2 s when the five workers returned.

**Cause.** A handoff does not depend on whether the new owner can answer. The cold worker answered a fraction of its queries and missed its lease, as in [bug 112](bug-112-chaos-limits.md), which describes two failed attempts.

**Attempt.** The recorder shortens the warm-up to 500 ms and the join delay to 1 s. With their defaults, the waits were 0.7 and 0.9 s. No change of the product was tried for the join itself.

**Test.** `OverloadScenarioTest.refusesNoKeyAtTheJoinOfAColdWorkerOnSaturatedCores`, an expected failure, in which each read costs the new worker 20 ms. Its control has no such cost.
