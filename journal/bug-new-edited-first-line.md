# Bug new: An edit of the first line that left a backup counted a file twice

Found by the author of [the fix for other edits](bug-new-edit-with-backup.md) (a model). The edited file was read from its start.

**Cause.** Only files with the same first line were compared.

**Fix.** An unread file is also compared with the file that takes the position of its name, and with read files whose names extend its own. It waits if that file has a backup's suffix, or has most of its lines at nearly the same index. The position stays, so moving the backup back repairs it. A restore moves the position to the backup, which would otherwise be read again.

**Still open: `edit-resembles-rotation`.** `sed -i.1 s/day1/day2/ log` leaves the same names and bytes as a rotation to `log.1` whose new file has the next day's events, so no rule can be right for both. Removing more than four first lines is not detected either: events that repeat in a cycle give such files in an ordinary rotation.

**Cost.** A new file `NAME` waits while a read file `NAME.bak` exists, also after a rotation, until either is renamed.

**Test.** `FileRotationTest.doesNotReadAFileAgainAfterAnEditOfItsFirstLineThatLeavesABackup`, which failed without the fix.

**Rerun.** On real processes, counts stayed exact after `sed -i.bak` of all lines and after `sed -i.1 1d`. The cases of bugs 67, 68 and 79 pass.

**A second tester (a model).** A backup that existed before the first discovery, or a second one, was still read. An unread file is now also compared with the files whose names it extends. `doesNotReadTheBackupOfAFileThatWasEditedBeforeItsDiscovery` failed before, and both cases pass. An edit of the last line of 15 with the backup `.old` still counts twice, because a header with one event has the same form.
