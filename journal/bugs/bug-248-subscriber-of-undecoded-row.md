# Bug 248: a subscriber kept a stale value while its view needed an undecodable row

Found by an independent tester (a model), with `subscription_silent_while_row_undecoded.py`. For 25 s an event stream had only heartbeats, and reads named a recovery as the cause.

**Cause and fix.** It is bug 177 with another refusal, and that fix reports any refusal of a ready worker after 2 s. With the fix of bug 251, the error names the table.

- **Cost.** None.
- **Tests.** `SubscriptionTest.reportsLastingRefusalOnceAndResumes`, and those of bug 251.
