# Bug new: A short new file got the position of an overwritten one

Found by an independent tester (a model). The new file was never read, and the advised restore skipped its events.

**Cause.** It counted as an incomplete copy, although the compared prefix held only the header.

**Fix.** That prefix must include the second line, and the file under the original's name must not start with it. Otherwise the short file waits until it differs.

**Cost.** An incomplete copy of very few lines gets no position, and waits with a reason.

**Test.** `FileRotationTest.doesNotGiveThePositionOfAnOverwrittenFileToAShortNewOne`, which failed without the fix.

**Rerun.** The case passes on real processes.

**A second tester (a model).** With lines over 4 KiB, no prefix included the second line, so an incomplete copy stopped the live file. A prefix of the full 8 KiB now suffices. `continuesAfterACopyWithLongLinesThatLacksTheLastOne` failed before.
