# Bug new: a key held after a fallback gives later stages a lag of decades

**Open** (`held-key-unknown-lag`). No fix was tried.

**Found by** an independent tester (a model), on real processes.

**Symptom.** All nodes restarted, and the replay held a key for an invalid event. Every key of the next stage then had a `lag_ms` of 57 years.

**Cause** (from reading the code). If a key is held before the time of its stage's input is known, `HeldKeys.createHeader` stores `readUpToMillis` 0. `HeldEventDriver.limitReadUpToNanos` treats that as the Unix epoch and passes it to later stages.

**Test.** `DataflowFallbackClockTest.reportsTheLagBehindAHeldKeyAfterAFallback` is an expected failure: the second stage's lag is below 60 s before the fallback, and about 1.8e12 ms after it.
