# Bug: the first reads of an expensive view blocked other connections for half a second

**Found by** an independent tester (a model), in the fix of [bug 112](bug-112-chaos-limits.md). With a view of 35 ms, a cheap read waited for 535 ms, and for 107 ms in 0.2.0.

**Cause.** The allowance of 300 ms for interpreted code covered reads of any length, and each used at most 25 ms of it.

**Fix.** It covers only reads of up to 2 ms. Longer ones have an allowance of 50 ms for loading classes, and are charged in full.

**Cost.** A cold view that loads classes for over 100 ms can count as slow until it has had 1,000 fast reads.

**Test.** `SlowViewDetectorTest.marksAColdViewAfterThreeLongReads`, which fails without the fix.

**Rerun.** The longest cheap read took 73 ms, in one run.
