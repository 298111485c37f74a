# Bug 64: `JobHarness.advanceTime` expired a key before its earlier timers

Found by an independent tester (a model). A timer after 2 s found no state with a TTL of 8 s and one step of 12 s.

**Cause.** The clock moved to the end of the step before any timer fired.

**Fix.** The clock stops at each processing-time timer, and at each event-time timer that idle advance reaches.

**Cost.** A periodic timer fires for each period of the step, as on a cluster.

**Test.** `TimeSemanticsTest.firesATimerBeforeTheLaterExpiryOfItsKey`.

**On real processes.** `harness_expires_before_timers.py` passed.
