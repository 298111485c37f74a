# `edited-file-rotated` (open)

**Found by** a tester (a model), on real processes. A file waits after an edit, and is then rotated. It counts twice in two cases:

1. The edit left no backup and changed the first 8 KiB, as `sed -i 20d` does.
2. The backup ends with a date, `.bak2` or `.prev`; or it is `NAME.1` and the rotation appends a date; or the rotation puts its number before the extension.

**Cause, read in the code.** A wait is derived from the directory at each discovery, and nothing stores which file was waiting. In case 1 the position no longer matches the rotated file. In case 2 `FilePositionVerifier.mayNameBackup` does not pair the two names.

**Fix.** None was written: both were found in the last half hour of the work. Two were considered and put aside:

- Searching new files for the position's last line would stop ordinary files that share a footer with a deleted one, and read them whole at each discovery.
- Pairing all names with a common stem would compare each rotated file with every other.

The fix left to try is to store the waiting file's fingerprint with the position, so that its wait follows it to any name.

**Tests.** `FileRotationTest.doesNotReadAFileAgainThatIsRotatedAfterAnEditWithoutABackup` and `doesNotReadAFileAgainThatIsRotatedAfterAnEditWithADatedBackup` are expected failures.
