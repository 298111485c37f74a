# Bug 244: a restarted node called a deployed view unknown

Found by an independent tester (a model), with `restarted_node_denies_deployed_view.py` and `coordinator_denies_deployed_view.py`. The error is final, so subscriptions ended for good.

**Cause.** Every node checked the view first, against whichever job it had. Until it has loaded the deployed jar, that is the configured one.

**Fix.** Only a worker that holds a lease reports an unknown view. Any other node redirects or refuses, as for a known view (Q1).

- **Cost.** A mistyped view takes one redirect, and is retried while the job does not serve.
- **Test.** `RespServerTest.deniesAViewOnlyWhileItRunsTheJob`.
