# Bug new: A file that was edited without a backup counted twice at its rotation

**Found by** a tester (a model). After `sed -i 20d app.log` the file waited. After a rotation, the count was 1,999 instead of 1,000.

**Cause.** An edit of the first 8 KiB makes the position match no file, so the rotated file was new input.

**Fix.** While a position matches no file, `ContentMatch.findRotatedEdits` lets each unread file wait that has a number or date after its name. Searching for the position's last line was put aside, because it would stop files that share a footer with a deleted one.

**Cost.** After a file was deleted or recreated, its later rotations wait too, until an operator accepts that loss.

**Test.** `FileRotationTest.doesNotReadAFileAgainThatIsRotatedAfterAnEditWithoutABackup` fails without the fix.

**Rerun.** The tester's case passes on real processes.
