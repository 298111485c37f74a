# Bug 132: a network outage of 250 ms rolled the job back

- **Found by** other seeds of `outlastsANetworkOutageOf250MillisAtAnyPhaseOfTheHeartbeats`: 15 of the seeds 1-60 failed.
- **Cause.** The loss timeout of 310 ms had been raised until seed 1 passed. An outage that starts just before a heartbeat is a silence of 300 ms.
  A coordinator whose clock is 2.4% fast reaches 310 ms after 303 ms, before the repeated heartbeat arrives.
- **Fix.** The timeout follows from a budget: 250 ms of outage, 50 ms of heartbeat interval, 20 ms for a late thread, 5 ms until the next repetition,
  and 15 ms for transit and drift. `recovery.probe-timeout` is 215 ms, so the total is 340 ms. The lease tolerates the same.
- **Cost.** The attempt after a lost machine starts 30 ms later. Its leases start after 370 ms in either case. The effect on real recoveries was not timed.
- **Test.** That scenario, unchanged, passes with all 50 phases of the seeds 1-60. `FailureDetectorTest` has the new default.
