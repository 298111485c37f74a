# Bug: a replaced cluster keeps its subscriptions open

- **Found by:** an independent tester (a model), between the fixes of bugs 14 and 123.
- **Symptom:** 14 s after a takeover, the old cluster refused `GET`, but its RESP and SSE subscribers stayed connected with an outdated value.
- **Cause:** Workers learned only of a stop by an operator, and so kept the last location table.
- **Fix:** `ClusterState.replaced` tells them of the takeover, which ends subscriptions as a stop does. It is separate from `suspended`, which would make the replaced workers pass `/readyz`.
- **Cost:** One added field of the control protocol, which older workers ignore. No additional message.
- **Test:** `StoreFaultScenarioTest.workerOfReplacedClusterReportsStoppedJobAndFailsReadinessProbe`, which fails without the fix.
- **Rerun:** On real processes, the RESP subscriber got `sunsubscribe` and the SSE stream ended, in one run.
