# Bug 79: Usual rotations stopped the active file

Found by an independent tester (a model). Overwriting the oldest file, or a rename beside a new file with the same header, gave "No new split is read".

**Cause.** Both were conflicts, and a conflict dropped all changes.

**Fix.** Content tells the files apart. An overwritten position moves to `NAME (replaced 1)`, and waits there as a deleted file.

**Cost.** An operator still accepts each deleted file, because nothing shows that it was read to its end.

**Test.** `FileRotationTest`, `SplitMatchTest`.

**Rerun.** Both variants pass.
