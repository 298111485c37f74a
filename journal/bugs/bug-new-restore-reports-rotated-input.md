# Bug new: A restore just after a rotation reported skipped input that existed

**Found by** a tester (a model), in two of two runs. `keyflow restore` printed `Skipped input` for a renamed file. Answers stayed correct.

**Cause.** `ReplacedPositions.describeUnsavedInput` looked for the unsaved offsets under the file's former name.

**Fix.** It first moves the positions by content, as the rest of the restore does. It also compares the [fingerprint of the unsaved input](bug-new-fallback-replays-rotated-file.md), so a longer file with other lines does not hide a loss.

**Cost.** One more discovery in a restore that has unsaved input.

**Test.** `ReplacedPositionsTest.looksForUnsavedInputUnderTheNewNameOfARotatedFile`.

**Rerun.** The tester's case passes on real processes.
