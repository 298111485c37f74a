# Bug: slow readers of large `MGET`s made small ones fail

**Found by** an independent tester (a model). 2 of 28 reads of ten 2 KB values got `-TRYAGAIN`. It was never released.

**Cause.** Every reply over 16 KiB reserved 4 MiB of one limit, which four unread replies of 3 MB filled.

**Fix.** A reply first reserves 256 KiB of a separate limit, and uses the shared one only if it grows beyond that or the separate one is full. A reply that must wait releases its memory, and starts again at its first key.

**Cost.** Up to 8 MiB more for unsent replies, by default, and up to 256 KiB are read twice after a wait.

**Test.** `MultiKeyReadTest.answersWhileLargerMultiKeyRepliesWaitForMemory`, which fails without the fix.

**Rerun.** 30 of 30 reads succeeded on real processes. The cases of the three earlier `MGET` bugs pass too.
