# Bug 165: stages that each process declared in another order got each other's events

**Found by** an independent tester (a model), on real processes.

**Symptom.** A job declared five stages in a loop over `Set.of`. On three workers, 199 of 300 keys of each stage had a wrong count.

**Cause.** Channels, backups and handoffs address a stage by its index, which each worker took from its own call of `Job.define`.

**Fix.** `JobRuntime` sorts the stages into the order of the schema in the log (J4), for deployed and configured jobs. Sources, sinks, tables and states already cross processes by name.
A worker whose graph has other stages, or an edge against that order, reports the job as failed, which refuses a deployment.

| Other option | Why not |
|---|---|
| Refuse a worker with another order | A job with two such stages would pass by chance, and fail at a later restart. One that runs on a single worker would stop at the upgrade |
| Sort by name | Workers of 0.3.0 use the declared order, and it would change the default view |

**Limit.** No check can prove that two processes' functions are equal. A job that derives their behavior from an iteration order is still wrong.
A second tester found that the default view still differs between workers if one stage declares its views in a varying order. That is open as `default-view-order`: the log would have to name the default view.

**Cost.** None for a job with a fixed order.

**Test.** `DeploymentScenarioTest.runsAJobWhoseStagesEachWorkerDeclaresInAnotherOrder` fails without the fix. `StageOrderTest` covers the edges and the refusals.
