# Bug: ioredis subscribers got no push after a stop and a resume

**Found by** an independent tester (a model), in the fix of [bug 123](bug-123-lookup-stays-live.md). All 80 keys stayed outdated, without an error.

**Cause.** A stopped job sends `sunsubscribe`. ioredis then loads the slots, but subscribes again only if they have changed or a connection has closed.

**Fix.** If a sharded channel ends while the job is stopped or the worker has no table, its connection closes a second later. The delay limits the rate of reconnections.

**Cost.** Subscribers reconnect up to once a second while the job is stopped. Queries that share such a connection must be retried. The Java client's connections stay open.

**Test.** `SubscriptionTest.closesTheConnectionOfAChannelThatHasNoOtherOwner`, which fails without the fix.

**Rerun.** On real processes, every client had every key's latest value after the resume.
