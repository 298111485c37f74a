# Bug new: a fallback expired a renewed key of a stage with a long TTL

**Found by** an independent tester (a model), on real processes. It was a regression of [limiting the ordered replay](bug-new-ordered-replay-cost.md) to short TTLs.

**Symptom.** One stage numbered each order's events, and a filter passed one number to a stage with a TTL of 14 s. After the loss of two of three workers, 10 of 20 renewed accounts had lost their state, and 10 of 20 expired ones had it again.

**Cause.** The first stage's order decides which event passes the filter. The later event was replayed first, so the account was renewed with barriers after its expiry.

**Fix.** Any TTL in a later stage enables the ordered replay again.

**Cost.** The tester's fallback with 410,000 events before a TTL of 30 days took 6.1 and 8.9 s with that order, and 1.9 s without. That is part of [`fallback-slow-deferral`](bug-new-slow-deferral.md).

**At the size limit** a task stops ordering, and a test showed the same loss. Later stages now expire no key before a replayed call once any event of such a task has been overtaken. More expired keys then keep their state, which is part of `fallback-unknown-times`. Six random runs beyond the limit had such keys both without and with that rule. This case was not run on real processes.

**Tests.** `DataflowFallbackOrderTest.repeatsTheExpiriesOfATimeToLiveThatExceedsTheLostDuration` and `keepsARenewedKeyBeyondTheSizeLimit`.
