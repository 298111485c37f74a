# Bug 28: a dropped S3 write delayed checkpoints after an outage

**Found by:** An audit by a model ([audit-ingestion.md](../audit-ingestion.md)).

**Symptom:** A write that was sent just before the store returned waited for a timeout of up to 160 s.

**Cause:** The timeout grows so that a slow store can finish, and a write alone cannot tell slow from dropped.

**Fix:** An S3 write that an outage has dropped is repeated when the store returns. After a timeout, `OutageMonitor` sends unsigned HEAD requests beside the write, and aborts it when a fast reply follows an unanswered one. A store that stays slow shows no such change. Not growing the timeout was rejected, because such a store would never complete a write.

**Cost and limits:** Up to one HEAD request a second for each retried write, which S3 logs as denied. A store that drops only writes still causes the delay.

**Test:** `S3ResponseTest`. The bug has no script.
