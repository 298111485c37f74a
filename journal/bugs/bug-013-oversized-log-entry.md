# Bug 13: A log entry over 4 MB makes the leader step down in a loop

A review by a model suspected it, and an independent tester (a model) showed it with 20,000 new files with long names: none was read, the term rose every few seconds, and nothing named the cause.

**Cause.** Ratis answers an oversized entry by stepping down, and `CommandWriter` dropped the failure. `SplitMatch` also compared each new split with each missing one, on the control thread.

**Fix.** Adding the splits in several entries would only move the failure to the checkpoints, which have all positions in one. So `SplitBudget` admits splits up to 3 MiB of positions, and a wait reason names the rest. Any other oversized command is kept from Ratis, and has a wait reason too. `SplitMatch` looks candidates up by their data ID.

**Cost.** The limit is explicit, and a quarter lower: 7,651 of the tester's files fit. Positions are larger since bug 68 too: of 20,000 files with names of 18 characters, 14,664 are read, whereas 0.2.0 read all of them in one of two runs, the one that waited long enough.

**Tests.** `LogEntrySizeTest` and `SplitMatchTest.doesNotCompareEachNewFileWithEachDeletedOne` fail without the fix. The tester's case passes: those files are read, and checkpoints continue. It had one election; the case also pauses the leader.
