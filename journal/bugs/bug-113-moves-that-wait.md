# Bug 113: two kinds of move waited without a limit (partly open)

**Found by** the work in stragglers.md and handoff.md.

**Symptom.** In a store outage, a drain with unsaved output blocked later moves. Under a lasting backlog, a worker that was slow from its start stayed.

**Cause.** Only its handoff kept a leaving worker, and so its output, in checkpoints (H4), and one handoff runs at a time. The slow worker's measurements equal those of a healthy, saturated machine.

**Fix.** If another move waits, the handoff ends, and the log retains the worker as a member until a durable checkpoint has its output. A leaving worker also counted as a reader without splits, which looked like a waiting move.
A rule that removed a busy, slow worker whose threads wait for a core for under 20% of their time was built and dropped. On real processes such a worker waited for 26-61% on 4 shared cores, so the rule did not apply.
That worker stayed for a run of 100 s once without the rule and once with it, and left after 60 s in a third run.
Now a worker is removed after 90 s of slowness if its machine's workers use at most 65% of the processors, and only one worker or a tenth of all was slow at once. The mass evictions of c92d8e4 came after 5 s, among many slow workers.
On a busier machine it stays, because it cannot be told from a healthy, saturated one. That part is open, with an expected failure.

**Cost.** One field in the log. Rebalancing, and all moves of a job without backups, still wait for the store.

**Test.** `DrainScenarioTest.drainsASecondWorkerWhileTheFirstWaitsForTheStore` was an expected failure. `keepsTheOutputOfSeveralDrainsInAStoreOutage` adds the loss of the leader, a drained worker or an owner. `StragglerDetectorTest` has the slow worker, and six of 16 that must stay. 2,000 random seeds, changed to have frequent moves in a store outage, passed.

**Rerun.** On real processes, two drains moved their key groups during an outage, without a rollback, and all 121 records were then published once.
One of four workers that was 4.7 times slower from its start, under a backlog, was drained after 111 s. Without the fix, it stayed for the run of 130 s. Each ran once.
