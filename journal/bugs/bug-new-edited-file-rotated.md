# `edited-file-rotated` (fixed for the reported cases; one case is open)

**Found by** a tester (a model), on real processes. A file waits after `sed -iSUFFIX 1,10d`, and is then rotated. The count was 390 instead of 200 if:

- the backup ends with a date, `.bak2` or `.prev`;
- the backup is `NAME.1`, and the rotation appends a date; or
- the rotation puts its number or date before the extension.

**Cause.** A wait is derived from the directory at each discovery. After the rotation the position moved to the backup, and `FilePositionVerifier.mayNameBackup` did not pair the two names. Two earlier fixes cover [the common names](bug-new-edit-counts-twice-after-rotation.md) and [an edit without a backup](bug-new-edit-without-backup-rotated.md).

**Fix.** The stored position already records the wait: it keeps the name `NAME`, while its fingerprint matches the backup. Before it moves, `ContentMatch.findRotatedEditsWithBackups` compares the backup with each unread file that has a rotated form of `NAME`, as if that file still had the name. If it would wait under that name, it waits and the position stays. On real processes, two of the seven cases still failed, apparently because the rotation fell between the listing and the comparison. So `compareCurrentSplits` lists the splits again if a position would move, and compares up to three times. No format changes. A number or date before the extension also counts after an edit without a backup.

**Cost.** The new `NAME` waits too, until an operator acts. After `app.log` was deleted, a new `app-2.log` waits until that loss is accepted. A discovery that finds a renamed file lists the directory twice. `PositionVerifier` has another default method.

**Tests.** In `FileRotationTest`, nine cases of `keepsThePositionOfARotatedEditedFileUntilItsBackupReplacesIt`, `doesNotReadAFileAgainThatIsRotatedAfterAnEditWithADatedBackup` and `doesNotReadAFileWithoutABackupAgainThatGetsANumberBeforeItsExtension` fail without the fix. `keepsThePositionOfAnEditedFileThatIsRotatedDuringADiscovery` fails with a single comparison. `readsFilesThatAreRotatedBetweenTwoDiscoveries` checks that rotations without an edit do not wait.

**Open.** If the position has moved to the backup before the edited file appears (`mv`, a discovery, then `sed ... > NAME`), nothing stored has the former name. `doesNotReadARotatedEditedFileAgainWhoseBackupAlreadyHasThePosition` is an expected failure. The fix left to try is to store the waiting file's own fingerprint, which needs a new field in the coordinators' log. It was not written.

**Also open.** A further tester (a model) edited `app.log.1` without a backup, and rotated it to `app.log.2`: 399 events instead of 200. The new name does not extend the old one, so the rule for rotated names misses it.
No fix was tried for this case. `FileRotationTest.doesNotReadARotatedFileAgainThatIsEditedAndRotatedOnceMore` is an expected failure. Storing the waiting file's own fingerprint remains to be tried.
