# Bug new: Long lines that start alike made a rotation look like an edit

**Found by** an independent tester (a model), on real processes. The new file was not read. It was never released.

**Cause.** `LineSample` took the part of a line within the first 8 KiB for a whole line, and that part was equal in both files.

**Fix.** The last line of a sample includes a hash of its remaining bytes.

**Cost.** A comparison reads to the end of that line.

**Test.** `FileRotationTest.readsRotatedFilesWhoseLongLinesStartAlike`.

**Rerun.** Both of the tester's cases pass.
