# Bug new: Accepting an edit of a blocked file repeated or skipped lines (`blocked-file-edit-shifts-lines` is open)

**Found by** a tester (a model), on real processes. Line 1,001 of 1,100 blocked a file, an earlier line was edited, and `keyflow restore --skip-missing-input` accepted that. After an edit of line 5 the count was 2,100, which was a regression of [an earlier fix](bug-new-blocked-file-rotated.md). After 50 lines near the blocking one were deleted or inserted, it was 1,050 or 1,150.

**Cause.** The fingerprint of a blocked file ends after the position. `FilePositionVerifier` did not search for its last line, and so treated that line as gone.

**Fix.** It searches for that line. If it is found, the file does not count as recreated. The position moves with the line if a prefix checksum, the tail checksum or a line boundary shows an edit before the position. If the line has moved, the restore's output says by how much, and what can be skipped or repeated.

**Test.** All five cases of `FileEditTest.continuesAtABlockingRecordOnceAnEditOfAnEarlierLineIsAccepted` fail without the fix.

**Rerun.** On real processes, 12 of the tester's 13 cases pass. The insertion of 50 lines still gives 1,150.

**Open.** Without such evidence, the fingerprint cannot tell an edit before the position from one of the waiting lines, and the offset stays. Edits on both sides can give a wrong offset too. `FileEditTest.continuesAtABlockingRecordOnceTheDeletionOfANearbyLineIsAccepted` is an expected failure. The fix left to try is to store a checksum of the line before the blocking one. The reader does not know which record blocks, so that changes the worker too. It was not written.

**A trimmed file.** A further tester (a model) deleted the applied lines and the blocking one. The old offset was then beyond the file's end, and all 99 waiting lines were skipped.
A position that no longer starts a line now moves with the last waiting line, to the next start of a line. `FileEditTest.skipsNoWaitingLineOnceTheDeletionOfAppliedLinesAndTheBlockingOneIsAccepted` fails without that.
If the deleted blocking line was longer than the lines before it, those are read again, which belongs to the open bug.
On real processes, the tester's first case is now exact. Deleting 499 applied lines and the blocking one gives 1,100 events instead of 1,099 (before: 1,000). A file that is created again with the same header and last line still skips 200 of its 300 lines (before: all).
