# `edited-file-rotated` (open)

**Found by** a tester (a model), on real processes. A file waits after `sed -iSUFFIX 1,10d`, and is then rotated. The count is 390 instead of 200 if:

- the backup ends with a date, `.bak2` or `.prev`;
- the backup is `NAME.1`, and the rotation appends a date; or
- the rotation puts its number or date before the extension.

**Cause, read in the code.** A wait is derived from the directory at each discovery, and nothing stores which file was waiting. `FilePositionVerifier.mayNameBackup` does not pair these names.

**Attempts.** [One fix](bug-new-edit-counts-twice-after-rotation.md) pairs the common names, and [another](bug-new-edit-without-backup-rotated.md) covers a position that matches no file. Here it moves to the backup. Pairing all names with a common stem would compare each rotated file with every other, and was not written.

The fix left to try is to store the waiting file's fingerprint with the position, so that its wait follows it to any name. There was no time for it.

**Test.** `FileRotationTest.doesNotReadAFileAgainThatIsRotatedAfterAnEditWithADatedBackup` is an expected failure.
