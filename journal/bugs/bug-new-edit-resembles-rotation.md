# Bug new: An edit with a backup such as `NAME.1` counted a file twice (partly open: `edit-resembles-rotation`)

**Found by** a developer and an independent tester (both models), for a short file, removed first lines, and a change of most lines.

**Cause.** Only the first 8 KiB were compared, at nearly equal line numbers, and up to 17 shared lines always counted as a header.

**Fix.** `LineSequence` looks for a run of the backup's lines anywhere in the file whose name it extends. A short run counts if the files have no header or footer, which the field names show. The unread file then waits, and status names it. So does the temporary file of `sed -i`, which a discovery during a long edit took for new input.

**What cannot be fixed.** Take a file `log` with the events of day 1, which was read.

1. An operator corrects the date with `sed -i.1 s/day1/day2/ log`. That writes a temporary file, renames `log` to `log.1`, and renames the temporary file to `log`. No line may be read.
2. A producer has the same events on day 2. It writes them to a temporary file, renames `log` to `log.1`, and renames the temporary file to `log`. Every line must be read.

Between two discoveries, both leave the same names, bytes, inodes and times. So a rule that waits in the first case refuses the second, which is an ordinary rotation. The same holds for each edit that keeps only what rotated files share too: no line, a header or a footer, lines that recur within a file, or scattered lines, as in two daily snapshots. `FileRotationTest` performs the same operations twice: `readsARotatedFileWhoseEventsDifferFromTheOldOnesInOneDigit` passes, and the test after it is the expected failure.

**The search of whole files.** A run counted only near the ends of both files, so a wait ended if an edit removed over 1 MiB of first lines and the file then grew by as much. Each file is now searched for the other's first and last MiB. `LineSequence.hasRunAtProbe` reads a line every 512 KiB, so it cannot miss a run of 1 MiB. `waitsForAnEditedFileWhoseKeptLinesAreFarFromItsEnds` fails in all four cases without it. On real processes, such an edit of 200,000 lines gave a count of 340,000 before, and 200,000 after.

**What is still not detected.** The proof does not cover these:

- A run of under 1 MiB that is far from both ends of one file, or any run that is far from the ends of both. Finding it takes every byte of every predecessor, in each discovery of an ordinary rotation, while the active file is not read.
- A backup with an unrelated name, which is compared by its first 8 KiB only, and an edited file that is rotated to a name without a number. Every pair of files would be a candidate.

**Cost.** While a rotated name is unread, each discovery reads up to 2 MiB of it, and 1.1 MiB of each predecessor. If both exceed 512 KiB, it reads 2 MiB more, and up to 10% of both files. A rotation waits if its new file repeats such a run, as with a footer of 18 lines.

**Tests.** `FileRotationTest`: 100 random edits must wait (61 fail without the fix), and 100 random series of rotations with headers, footers and recurring events must not. `doesNotReadTheTemporaryFileOfAnEditInProgress`.

**Rerun.** The tester's edit of the last of 15 lines passes on real processes.

**A second tester (a model).** The wait ended when the file grew by 1 MiB, got a line with another field, or was rotated. The backup's start is now compared too, later lines' fields are ignored, and `NAME.1` is compared with `NAME.2` and `NAME.old`. `keepsWaitingWhileATrimmedFileGrowsAndIsRotated` fails without that fix, and the three cases pass on real processes.
