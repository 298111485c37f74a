# Bug 120: a subscriber keeps an expired value

- **Found by:** an independent tester (a model).
- **Symptom:** Reads reported a key absent, but no push followed during a source outage, or came 25 s late after a held event.
- **Cause:** `KeyWatches` checked only when the source time had advanced by 500 ms, which it never does in an outage. It also assumed that a write after a check is no older than that check, but a held event is written with the clock of its arrival.
- **Fix:** The check also runs after 500 ms of the worker's clock, and each reported change resets the watch's lower bound.
- **Cost:** An idle store with a TTL visits its watches twice a second, as a busy one did.
- **Test:** `KeyWatchesTest.reportsExpiryAfterSourceTimeHasStopped` and `reportsExpiryOfKeyWrittenWithEarlierClock`; both fail without the fix.
- **Rerun:** Both cases pass on real processes.
