# Bug new: a fallback revived expired keys (partly open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two keys with a count of 5 expired after the durable checkpoint, and one then had another event. After a fallback they had 5 and 6, instead of none and 1.

**Cause.** Job time continues from the durable checkpoint, and the replay is faster than the first run.

**Fix.** The log keeps the lost checkpoint's expiry time, limited to the durable checkpoint's job time so that it covers no write of the replay. A task applies it after the replay and its timers, when every key whose next write was in time has been renewed.

**Open** as `fallback-renews-expired-key`: a key that gets an event between its expiry and the end of the fallback keeps its earlier state, and one that was both written and expired between the two checkpoints lives for another TTL. Events before and after an expiry differ only in their side of a lost barrier, and the log has the offsets of the last barrier alone. Expiring before the replay would discard the state of keys that were renewed in time.

**Cost.** One field for each stage during a fallback.

**Test.** `RegainTimesTest` and `DataflowExpiryTest.keepsAKeyOfALostCheckpointExpiredButNotOneThatWasRenewed`. `replaysAnEventAfterTheExpiryOfItsKey` is expected to fail.

**Rerun.** `fallback_revives_expired_key.py` still fails for the open part: the keys have none and 6.
