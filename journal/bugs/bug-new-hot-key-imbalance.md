# Bug new: a worker with a hot key stayed overloaded as `INDIVISIBLE`

**Found by** the simulation: `BalanceScenarioTest.relievesTheOwnerOfAHotKeyOnceAndWithoutARollback`, with 16 key groups. It was not seen or rerun on real processes.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 12 | Loads of 1.27 and 0.77 times the mean, although one move would bring all below 1.05 | Key groups below the size of a large one were released and placed only in the order of their ranges | A worker that the plan leaves above 1.15 times its share gives the best single key group to the least used one, while that gains 0.05 |
| 14 | A worker stayed at 1.54 times its share | The move gained 14%, and one needed 15% | A move also counts if it brings the worker to 1.25 times the mean load |
| 6 | `INDIVISIBLE` at 1.21 times the mean, where a divisible load counts as `BALANCED` | The share with which a hot key's owner was compared excludes that owner | That state needs over 1.25 times the mean load, or too much state |

**Cost.** A single key group can split a range. A hot key's owner can cause one handoff that gains little.

**Test.** `HotKeyGroupPlanTest`, with seed 12's loads and 500 random ones, and `ImbalanceDetectorTest.reachesABalanceByMovingTheOtherKeyGroupsOfAHotKeysOwner`. The scenario is again that of 0.2.0.
With seed 30, it still stops at its precondition: the input's skew is 1.22, so there is nothing to relieve.
