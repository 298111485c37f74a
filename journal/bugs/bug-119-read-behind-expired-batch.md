# Bug 119: The Java client never sends reads behind an expired getAll

An independent tester (a model) found it: a `get` behind over 1,024 expired reads timed out after 10 s, although its worker had paused for only 0.5 s.

**Cause.** Only a reply refilled the window of reads in flight, and replies to removed reads are ignored. A handoff that moved all reads in flight had the same effect.

**Fix.** `WorkerQueue.removeReads` sends the waiting reads. There is no cost.

**Tests.** `QueryRouterTest.sendsAReadThatWaitsBehindAnExpiredBatch` and `sendsAReadThatWaitsBehindMovedReads` fail on 0.2.0. In the tester's case, the three reads took 522 to 530 ms.
