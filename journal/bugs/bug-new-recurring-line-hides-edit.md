# Bug new: A recurring line hid an edit with a numbered backup

**Found by** a tester (a model). A log of 200,000 events had a heartbeat after every ten. After `sed -i.1 1,60000d` and more lines, the count was 345,454.

**Cause.** A line that recurs ended a run in `LineSequence`, so no run reached 18 lines.

**Fix.** A recurring line that both files have at that point neither counts nor ends the run.

**Cost.** A probe reads three lines instead of one, which is up to 10% of a file with short lines. It misses a run if all three recur.

**Test.** `FileRotationTest.waitsForATrimmedFileWithARecurringLine` fails without the fix.

**Rerun.** The tester's case passes on real processes.
