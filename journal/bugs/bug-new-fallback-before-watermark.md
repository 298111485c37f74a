# Bug new: a fallback served state without the timers of a completed checkpoint

**Found by** an independent tester (a model), on real processes.

**Symptom.** A key that a timer had closed was answered as open for 5 s, with a small `lag_ms`.

**Cause.** The floor of a fallback had only offsets, so a watermark's delays ran again.

**Fix.** The log also keeps the lost checkpoint's event time and trigger time for each stage. At its catch-up marker, a task advances to that watermark, and passes the marker on once those timers have fired. [Held events](bug-new-fallback-behind-held-key.md) limit how far a later stage advances.

**Cost.** A fallback also waits for those timers. Manifests have one more optional field.

**Test.** `DataflowTimeTest.firesTheTimersOfALostCheckpointBeforeItReportsItsCatchUp` and `RegainTimesTest`.

**Rerun.** The first answer had the closed state.
