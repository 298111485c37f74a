# Bug 54: the greatest retention deleted open windows

Found by an independent tester (a model). With a retention of `Long.MAX_VALUE` ms, the view counted nothing and no window was emitted.

**Cause.** The time of the removal timer overflowed into the past. The test for lateness had the same sum.

**Fix.** Both sums saturate, and a timer at `Long.MAX_VALUE` never fires. A window size above 2^61 ms is refused.

**Cost.** None.

**Test.** `TimeSemanticsTest.keepsWindowsWithTheGreatestRetention`.

**On real processes.** `window_retention_overflow.py` passed.
