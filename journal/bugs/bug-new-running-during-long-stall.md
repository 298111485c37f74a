# Bug new: status stayed `RUNNING` while a starved machine answered nothing

**Found by** a tester (a model), in recorded runs on overloaded cores. A scenario gave the cause below. Those runs were not repeated, so they may have had another.

**Cause.** `StatusReporter` excused every pause and every missing lease on a starved machine, although the leader waits 4.5 s or more before it evicts such a worker.

**Fix.** It excuses them for 1 s, the limit on a key's wait while a machine is degraded. Evictions are unchanged.

**Test.** `PausedWorkerScenarioTest.doesNotReportRunningWhileAWorkerOfAStarvedMachineAnswersNothing` fails without the fix, for a pause and for a missing lease.

In those runs, keys were also refused for 3.3 s around a drain of all but one worker, which has [another cause](bug-new-saturated-cores.md).
