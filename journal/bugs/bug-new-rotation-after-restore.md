# Bug new: A rotation after a restore gave the replay's end to the wrong file

**Found by** a tester (a model). An older savepoint was restored while the worker was down, and logs with a common header were rotated before it returned. A key was briefly answered as absent, or all queries were refused.

**Cause.** As in [a fallback](bug-new-fallback-replays-rotated-file.md), the restored position matched both files. Only a fallback kept the later fingerprint.

**Fix.** `ReplacedPositions.listOffsets` adds the fingerprint of each replaced position that the restore has verified. An edited file has none, so a restore can still read it.

**Cost.** Up to 2 MiB more in the restore's log entry. An edit between a restore and the end of its replay needs another restore.

**Test.** `ReplacedPositionsTest.regainsTheFingerprintOfASplitThatStillHasItsRecords` fails without the fix.

**Rerun.** Both of the tester's cases pass on real processes.
