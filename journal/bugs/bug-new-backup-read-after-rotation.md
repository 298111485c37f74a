# Bug new: A waiting backup was read once its original was rotated

**Found by** an independent tester (a model), on real processes: 2,000 events instead of 1,000, without a wait reason.

**Cause.** `NAME.bak` was a backup only beside a file called `NAME`.

**Fix.** An unread file with the name of a backup waits, whichever other files exist (`Source.isBackupName`). A file that has a position, and a source that is a single file, are not affected.

**Cost.** New input with such a name must be renamed, as status says.

**Test.** `FileRotationTest.doesNotReadABackupAfterItsOriginalWasRotated`.

**Rerun.** The tester's case passes with a rename and with a truncation.
