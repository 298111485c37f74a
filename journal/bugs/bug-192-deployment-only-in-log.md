# Bug 192: a deployment on a stopped job was only in the log

**Found by** an independent tester (a model), on real processes.

**Symptoms.** A stage and a state that were dropped and added again returned with a restore of the latest checkpoint, and were in a later savepoint. A window stage that was added again rejected 300 of 300 events by the dropped stage's watermark. After a lost log, the replaced job ran again.

**Cause.** Only the new job's first checkpoint brought a deployment into the store, and a stopped job takes none. Restores and savepoints read the old manifest, and matched its stages by name. The plan of an attempt also gave an added stage the clocks that the checkpoint had under its name.

**Fix.** A deployment succeeds only once a durable checkpoint names its job (J5). `DeploymentSaver` requests one from a running job that has not saved within a second.
For a stopped job it writes one: the durable checkpoint's objects and positions, with the new job and without the blocks and clocks of dropped stages. That takes the log's usual two commands, so it works at feature level 1.
It depends only on the log and the store, so a new leader finishes it, and it also repairs a cluster that 0.3.0 left in this state. Savepoints wait for it. A restore waits for one try, because a damaged manifest can be its reason.
`AttemptPlans` omits the clocks of added stages, which covers a second deployment before the first is saved.

| Other option | Why not |
|---|---|
| Compare generations in each restore and savepoint | Three readers would need the rule, and a lost log would still revert the job |
| An import, as a restore makes | Its command resumes the job, and clears the catch-up offsets |

**Cost.** `keyflow deploy` returns about a second after the new job serves, and waits while the store is down. Each deployment on a stopped job counts as one retained snapshot.

**Test.** `SavedDeploymentScenarioTest` and `DeploymentTest.startsAnAddedStageWithoutTheClocksOfADroppedOneWithItsName` fail without the fix.
