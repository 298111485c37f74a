# Bug: deleting a file makes new files with a dated form of its name wait

**Found by:** a tester (a model), on real processes, in two of two runs. It is a regression of the fix of [`edited-file-rotated`](bug-new-edited-file-rotated.md), and is open.

**Symptom:** After `orders.jsonl` was read and deleted, each `orders-DATE.jsonl` waited until `restore --skip-missing-input`. Status named only the first. One that was deleted while it waited was never read, and the restore did not name it.

**Cause:** `ContentMatch.findRotatedEdits` takes an unread file with a rotated form of a missing file's name for that file after an edit. A waiting file has no position, so nothing records it.

**Fix:** None was tried. The earlier fix stays, because without it such an edited file counts twice without any notice, whereas this wait has a reason in status.

**Test:** `FileRotationTest.readsADatedFileAfterItsBaseNameIsDeleted` is an expected failure.
