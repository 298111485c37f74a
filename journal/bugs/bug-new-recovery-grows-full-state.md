# Bug new: each recovery under `MEMORY_FULL` read more input

**Found by** an independent tester (a model), as growth of 0.17% of the capacity for each recovery. In a unit test, three recoveries read 883 of 2,000 waiting events.

**Cause.** A new epoch's channels requested no pause, and a replaying task requested one only at its full capacity. So new input used the reserve that lets a replacement restore.

**Fix.** A task at its limit requests `NEW_INPUT` while it replays, which pauses every split that has no position to regain. If a member reports 80% of its capacity or had that at the durable checkpoint, or that checkpoint has 80% of all members' capacity, the plan makes all channels start with that request. Doing so always was rejected: every recovery would wait for the slowest restore before it reads.

**Cost.** From 80% on, new input waits until all tasks have their state. One field in the log. The first fix compared only the totals, and so missed a single full worker; that case was not run on real processes.

**Test.** `DataflowFullRecoveryTest` and `MemoryCheckPlanTest`.
