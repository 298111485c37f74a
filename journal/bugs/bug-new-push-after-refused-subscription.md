# Bug: Jedis read another key's value after a refused subscription, and Lettuce missed a slot that returned

**Found by** an independent tester (a model), on real processes. The first is a regression of [a fix for Lettuce](bug-new-lettuce-stale-after-reconnect.md).

**Symptom.** After `SSUBSCRIBE` got `-TRYAGAIN` in RESP3, each `GET` on that pooled Jedis connection returned the previous one's envelope.
A Lettuce subscriber whose resubscription got `-MOVED` received no push, although the same worker owned the slot a second later.

**Cause.** A `sunsubscribe` followed the error, and Jedis takes such a push for a reply. Lettuce only logs the error of a resubscription, and its topology never showed another owner.

**Fix.** No push follows an error. If a connection's first `SSUBSCRIBE` is refused, the worker checks once a second whether it owns that slot, and then closes the connection, so that Lettuce subscribes again.
A connection stays open while the slot is elsewhere, or if the key was confirmed meanwhile.

**Cost.** A pooled connection whose first subscription was refused can be closed later, which its client must retry.

**Test.** `SubscriptionMemoryTest.sendsNoPushAfterTheErrorInResp3`, `RequestMemoryTest.refusesSubscriptionsBeyondEighthOfHeap` and `SubscriptionTest.closesARedirectedConnectionOnlyWhenItsSlotArrives` fail without the fix.

**Rerun.** Both of the tester's scripts pass, once each: no wrong answer in 20 reads with each protocol, and current keys after six restarts.
