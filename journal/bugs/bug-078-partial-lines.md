# Bug 78: Half-written lines were rejected

Found by an independent tester (a model). A worker whose clock was 2 minutes ahead counted 4,970 of 5,000 lines.

**Cause.** A line without a newline was read once the file looked a minute old.

**Fix.** Unless it is a complete JSON object or array, it waits for its newline, and status names it.

**Cost.** A finished file whose last line is other text, or is cut off, needs a newline.

**Test.** `JsonLinesSourceTest.reportsAPartialLineOfAnyAgeAndDeliversItOnceItIsComplete`, which replaces the test of the timeout.

**Rerun.** 5,000 of 5,000 lines.
