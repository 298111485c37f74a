# Bug 126: A subscription that starts during a handoff reports MOVED

An independent tester (a model) found it: one handoff caused 745 calls of `onError`.

**Cause.** `KF.SUBSCRIBE` is answered with `MOVED`, which the Java client did not count as retryable.

**Fix.** It does now, so the subscription finds the owner with a read. There is no cost.

**Test.** `NodeConnectionTest.reportsARedirectAsRetryable` fails without the fix. The tester's case had no error in 16 handoffs.
