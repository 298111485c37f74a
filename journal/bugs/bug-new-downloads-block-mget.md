# Bug new: Slow downloads of large values made small MGETs fail

Found by an independent tester (a model). 14 of 16 reads of ten 2 KB values got `TRYAGAIN`. It was never released.

**Cause.** The fix of bug 122 made them share one limit with the largest replies.

**Fix.** Reservations of up to a quarter of that limit are always granted.

**Cost.** Up to 12 MiB more for unsent replies, by default.

**Test.** `MultiKeyReadTest.answersWhileUnreadLargeRepliesFillTheirLimit`, which failed without the fix.

**Rerun.** 30 of 30 reads succeeded on real processes.
