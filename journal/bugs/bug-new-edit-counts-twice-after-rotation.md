# Bug new: An edited file that waited counted twice after a rotation

**Found by** a tester (a model). After `sed -i.bak 1,10d app.log` and one rotation, a count was 390 instead of 200. With the backup `app.log.1`, that happened at the ninth rotation.

**Cause.** `NAME.n` was compared only with `NAME.old` and `NAME.(n+1)`, and the latter was sought in lexicographic order, in which `.10` precedes `.9`.

**Fix.** `ContentMatch` looks up the next number. It also pairs an unread file that has a number or date after `NAME` with each backup of `NAME` that has read records. With a suffix such as `.bak`, the names suffice while `NAME` exists. Otherwise the lines decide, because an operator marks new input by renaming it.

**Cost.** Until such a backup is renamed or removed, unrelated files that are rotated after the edit wait too.

**Tests.** `FileRotationTest`: `keepsWaitingAfterARotationThatDoesNotRenameTheBackup`, `continuesOnceABackupReplacesItsRotatedEditedFile` and `keepsWaitingWhenTheNumberOfABackupGainsADigit`. All nine cases fail without the fix.

**Rerun.** Both of the tester's cases keep the count of 200 on real processes.
