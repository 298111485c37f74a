# Bug 43: keys expired early after a worker got its plan late

Found by an independent tester (a model). A worker was paused for 8 s while an attempt started. After its drain, its keys expired 8 s early.

**Cause.** Its clock started when it handled the plan, and stayed behind. Expiry followed the slowest clock, so it jumped when that worker left. A new attempt jumped too, because checkpoints stored the fastest clock.

**Fix.** The job time is the least reading of all workers. Barriers carry it, checkpoints store it, and every attempt and handoff restarts all clocks from it. It therefore never runs faster than real time, and no stamp precedes it. Advancing late clocks to the fastest one was rejected: the writes before the correction would still expire early.

**Cost.** Until the next handoff or attempt, keys live longer by the delay of the latest plan. A barrier has 8 more bytes.

**Test.** `DataflowExpiryTest.expiresNoKeyEarlyWhenAWorkerWithALatePlanLeaves`.

**On real processes.** `ttl_expires_early_after_late_plan.py` passed.
