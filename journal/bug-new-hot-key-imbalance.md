# Bug: the planner misses a move of one heavy key group (open: `hot-key-imbalance`)

**Found by** the simulation: seed 12 of `BalanceScenarioTest.relievesTheOwnerOfAHotKeyOnceAndWithoutARollback`, with 16 key groups. It was not seen on real processes.

**Symptom.** One worker stays at 1.27 times the mean load and another at 0.77, with the state `INDIVISIBLE`. Moving one key group would bring all below 1.05.

**Cause.** The plan leaves all loads unchanged. By reading: the worker's key groups do not count as large, so they are released and placed in the order of their ranges, not selected by load.

**Why it is open.** Another selection changes every rebalancing, and no answer is wrong. No fix was tried.

**Test.** `HotKeyGroupPlanTest`, an expected failure, with that seed's key group loads.
