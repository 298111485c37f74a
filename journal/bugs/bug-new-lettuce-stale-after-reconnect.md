# Bug: Lettuce subscribers got no push after a reconnection

**Found by** an independent tester (a model), also in 0.2.0. After one reset connection, 27 of 80 keys stayed outdated.

**Cause.** Lettuce subscribes again to all channels of a connection in one command. It only logged the reply `-CROSSSLOT`, as it does any other error.

**Fix.** `SSUBSCRIBE` accepts keys of several slots. Those that the worker cannot serve are confirmed and ended at once, which the application is told. So is any key while the worker has no table.

**Cost.** `SSUBSCRIBE` no longer answers `-CROSSSLOT` or `-CLUSTERDOWN`.

**`lettuce-refused-resubscription`.** Lettuce also only logged `-TRYAGAIN` if all channels had one slot and the worker's memory for subscriptions was full. If a connection's first `SSUBSCRIBE` gets that error, `sunsubscribe` now follows in RESP3, and a RESP2 connection closes a second later.
`SubscriptionMemoryTest` and `RequestMemoryTest` cover both. With this fix reverted, two tests of the former and `refusesSubscriptionsBeyondEighthOfHeap` of the latter fail. On real processes, Lettuce got no further push with either protocol before this fix, and resumes with both after it. The push in RESP3 [misled Jedis](bug-new-push-after-refused-subscription.md), and was replaced together with those two tests.

**Test.** `SubscriptionTest.subscribesToKeysOfSeveralSlots`, `endsTheKeysOfSeveralSlotsThatAnotherNodeOwns` and `endsANewSubscriptionWithoutATable`. The first two were seen to fail without the fix.

**Rerun.** On real processes, every client had every key's latest value after a reset, and after restarts of all workers and of all nodes.

**A second tester (a model).** With over 4,095 channels, that command exceeded the limits of a request. `SSUBSCRIBE` is now parsed in parts within those limits, so another command's argument count is refused only once its name has arrived.
`SubscriptionTest.subscribesToMoreKeysThanARequestHolds` fails without that. On real processes, all 4,200 changes were pushed after a restart.
