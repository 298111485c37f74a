# Bug 123: a lookup says "Live" without a current answer

- **Found by:** an independent tester (a model).
- **Symptom:** The dashboard said "Live" after `savepoint --stop`, and during a lag of 18 s.
- **Cause:** A stopped job has no new location table, so its workers kept the old one and never ended their subscriptions. That affected every client. The page also took a subscription's silence for a current answer.
- **Fix:** A stopped job ends its subscriptions. The page compares the answer with each status, shows the job's present lag, and dims the envelope during a lag or while the owner does not serve.
- **Cost:** None.
- **Test:** `SubscriptionTest.endsSubscriptionsOfStoppedJob`, and "calls a lookup live only while its owner serves without lag" in `dashboard.test.js`.
- **Rerun:** On real processes, a subscriber gets `sunsubscribe` after `savepoint --stop`. The Java test fails without the fix.
- **Control:** Its browser tests fail with the scripts of 0.2.0's page.
