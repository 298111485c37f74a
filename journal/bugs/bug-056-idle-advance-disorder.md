# Bug 56: idle advance used the smallest disorder of a stage's sources

Found by an independent tester (a model). An event that was 20 s old was late, although its source allowed 10 minutes.

**Cause.** Each idle source advanced by its own disorder, and idle watermarks merge to their maximum.

**Fix.** Where the disorders differ, a stage with idle input stays behind the wall clock by the greatest of them (`StageEventTime`).

**Cost.** Its timers fire that much later while input is idle.

**Test.** `DataflowLatenessTest.advancesWhileIdleByTheGreatestDisorderOfItsSources`.

**On real processes.** `idle_advance_two_sources.py` passed.
