# Bug 139: a checkpoint lowered a key group's protection to none

Found by 11 of 25,000 new seeds of the random simulation. Each was traced with its backup plans and checkpoints.

| Seeds | Cause | Fix |
|---|---|---|
| 700050, 702081, 707442, 800886, 803892, 811560, 812376, 814113 | The product. A new leader knew only the latest checkpoint. That could list a copy which its predecessor had just dropped, or lack one that it had added. The new plan then dropped the only real copy | A worker reports its present plan to a new leader, which continues from it |
| 700866, 704483 | The checker compared the output of a worker that had left and joined again with its output from before | It compares successive checkpoints only |
| 811404 | The checker did not know a worker that left before the first checkpoint | It records every assignment |

Sending no plan until the new leader's first checkpoint was considered. Seed 702081 rules it out: the barrier after that checkpoint still followed the old plan.

- **Cost.** One plan in each report, until the new leader has sent its own.
- **Test.** `EarlierBackupPlanTest`. Any change of timing changes what a seed does, so the evidence from the simulation is its failure rate, which [bug 136](bug-136-checker-excuses.md) has.
