# Bug new: An edit of the first line that left a backup counted a file twice

Found by the author of [the fix for other edits](bug-new-edit-with-backup.md) (a model). The edited file was read from its start.

**Cause.** Only files with the same first line were compared.

**Fix.** An unread file is also compared with the file that takes the position of its name, and with read files whose names extend its own. It waits if that file has a backup's suffix, or has most of its lines at nearly the same index. The position stays, so moving the backup back repairs it. A restore moves the position to the backup, which would otherwise be read again.

Other edits are the subject of [a later entry](bug-new-edit-resembles-rotation.md).

**Cost.** A new file `NAME` waits while a read file `NAME.bak` exists, also after a rotation, until either is renamed.

**Test.** `FileRotationTest.doesNotReadAFileAgainAfterAnEditOfItsFirstLineThatLeavesABackup`, which failed without the fix.

**Rerun.** On real processes, counts stayed exact after `sed -i.bak` of all lines and after `sed -i.1 1d`. The cases of bugs 67, 68 and 79 pass.

**A second tester (a model).** A backup that existed before the first discovery, or a second one, was still read. An unread file is now also compared with the files whose names it extends. `doesNotReadTheBackupOfAFileThatWasEditedBeforeItsDiscovery` failed before, and both cases pass.
