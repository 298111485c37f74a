# Bug new: An edit that left a backup counted a file twice

Found by the author of the fixes of bugs 67 and 79 (a model), by reading them, and reproduced in a test. After `sed -i.bak` in the input directory, the file's events were read again.

**Cause.** The position moved to the backup, as after a rotation, and the edited file was new input. If the position stayed, the backup was new input.

**Fix.** Two files with one first line may be edited copies if they share most unique lines of their first 8 KiB, or if their names differ by `~`, `.bak` or `.orig`. No position moves between them, and the unread one waits with a reason. [Edits of the first line](bug-new-edited-first-line.md) needed another fix.

**Cost.** Distinct files wait too if they have a long common header, or a common first line and such a name. `PositionVerifier` has one more default method.

**Test.** `FileRotationTest.waitsAfterAnEditThatLeavesABackup` and `doesNotReadTheBackupOfAFileWhoseUnreadLineWasRemoved`, which failed without the fix.

**Rerun.** On real processes, the count stayed at 100 after `sed -i.bak` and after the backup's removal. The scripts of bugs 67, 68 and 79 pass. One run for 79, beside three other clusters and a build on four cores, ended before any rotation because its worker never joined; its logs were not kept. Alone it passed.
