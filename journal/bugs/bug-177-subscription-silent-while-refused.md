# Subscribers of a refused index kept a stale page

Found by an independent tester, a model (`subscription_silent_while_index_refused.py`): for 25 s of a fill, neither the Java listener nor an event stream got anything.

**Cause.** A refused push was retried without a limit, and nobody was told. The Java client only notices a worker that is not ready.

**Fix.** Once a ready worker has refused a subscription's reads for 2 s, for any cause, it pushes the error once, as for a failing view. The next answer is pushed even if its version is the same.
The delay keeps the fill of a small index, which follows most deployments, from showing as an error.

**Cost.** None.

**Test.** `SubscriptionTest.reportsLastingRefusalOnceAndResumes`.
