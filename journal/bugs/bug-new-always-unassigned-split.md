# Bug new: Regular new files stopped event time and expiry

Found by an independent tester (a model). It is one of two causes of [that case](bug-new-regular-new-splits.md), and was never released.

**Cause.** `UnassignedSplits` advanced only at a listing without any unassigned split, which need never occur.

**Fix.** It advances to the last listing without the oldest one. A file keeps that time through a rename.

**Cost.** A map entry for each split, and the default method `SplitEnumerator.getSplitKey`.

**Test.** `UnassignedSplitsTest.advancesToTheOldestUnassignedSplitAlthoughOneIsAlwaysUnassigned`, which failed without the fix.

**Rerun.** With this fix alone, keys expired on real processes, and windows stayed open.
