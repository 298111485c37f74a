# Bug 65: 100,000 keys that fail at once delay healthy keys

Found in the measurements of [held-events.md](../held-events.md). **It is reduced, but open.** No event is lost, and `lag_ms` shows the delay.

**Cause.** A task learns that a key is healthy only by applying its event, which follows the failing ones. In a profile, holding keys took 70% of the keyed tasks' time, and retries 8%.

**Attempts.** `many_failing_keys_delay_healthy_key.py` has a limit of 1 s. The versions ran alternately on 4 cores of a loaded machine.

| Option | Before | After |
|---|---|---|
| Kept: during a burst, indexing and retrying failed keys wait for the input, for up to 2 s (`FailureBurst`) | 2.0, 1.4, 1.1, 1.5, 1.8, 1.3 s | 1.0, 1.0, 1.1, 1.3, 1.2, 1.1 s. One run passed |
| An incorrect build without IDs, index and retries, as a bound on what postponing them can gain | 1.3, 1.2, 1.8, 1.2 s | 0.8, 1.0, 1.5, 0.7 s |
| Postpone storing the events too | | Not built: each barrier needs them stored, and precedes the healthy event just the same |

A profile of 100,000 first failures in one new JVM shows 14-17 µs and 4.9 KB for each key, against 3-5 µs and 130 bytes for a healthy one; both run mostly cold code.
The ID takes 26%, half of that in `MessageDigest.getInstance`; storing the event 20% and the header 18%; and the job's exception 10%. Reusing the digest and the buffers should save a quarter, which would not close the bug.

**Cost.** In a burst, a first retry is up to 2 s later.

**Test.** `FailureBurstTest`. `HeldKeyCostTest` is still expected to fail. It compares allocated bytes, because tests assert no duration.
