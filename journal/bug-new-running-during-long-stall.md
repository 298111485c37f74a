# Bug new: status stayed `RUNNING` while a starved machine answered nothing

**Found by** a tester (a model), in recorded runs on overloaded cores. A scenario gave the cause below. Those runs were not repeated, so they may have had another.

**Cause.** `StatusReporter` excused every pause and every missing lease on a starved machine, although the leader waits 4.5 s or more before it evicts such a worker.

**Fix.** It excuses them for 1 s, the limit on a key's wait while a machine is degraded. Evictions are unchanged.

**Test.** `PausedWorkerScenarioTest.doesNotReportRunningWhileAWorkerOfAStarvedMachineAnswersNothing` fails without the fix, for a pause and for a missing lease.

**Not reproduced.** In those runs, a drain of all but one worker also refused keys for 3.3 s. In seven simulated drains of three of four slow or half-paused workers, no key waited for over 213 ms.
