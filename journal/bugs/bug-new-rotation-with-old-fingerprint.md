# Bug new: Rotations were misjudged for the positions of earlier releases

**Found by** two independent testers (models), on real processes.

**Symptom.** After an upgrade from 0.2.0, a copy that lacked the last line stopped the live file, and the advised restore counted the copy twice. A savepoint of 4909ef5 gave its position to a rotation's new file with the same header.

**Cause.** A fingerprint of format v1 has no prefix checksums, and [never gained them](bug-new-upgrade-grows-positions.md). 4909ef5 stored no fingerprint, so the name decided.

**Fix.** The reader adds the checksums once it has compared the file with the fingerprint, for which [larger log entries](bug-new-file-count-limit.md) leave room. Until then, a shorter copy takes the position if the original has another first line, as in 0.2.0. A position without a fingerprint is a conflict if it also fits an unread file whose name extends its own, so the restore is refused and names the remedy.

**Cost.** Up to 82 bytes for each upgraded position. A position without a fingerprint still follows its name after a rotation to an unrelated name.

**Tests.** `FileEditTest.addsPrefixChecksumsToAFingerprintOfFormatV1`; in `FileRotationTest`, `continuesAfterAnIncompleteCopyOfAFileWithAFingerprintOfFormatV1` and `refusesAPositionWithoutAFingerprintUntilItsRotatedFileHasItsNameAgain`.

**Rerun.** The three cases of the upgrade from 0.2.0 pass, as does the second tester's. The restore of the savepoint of 4909ef5 is refused with the conflict, which that script reports as its own error.
