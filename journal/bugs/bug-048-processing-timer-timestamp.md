# Bug 48: a window rejected a processing-time timer's output before the first watermark

Found by an independent tester (a model). In a job's first 20 s, such output was rejected as outside the range of windows, and replays failed too.

**Cause.** Its timestamp was the watermark plus one, which was `Long.MIN_VALUE + 1`.

**Fix.** Without a watermark, the timestamp is the processing time. Records that 0.2.0 has rejected keep their timestamp, and must be sent again as input.

**Cost.** In a backfill, that output goes to a window of the present.

**Test.** `TimeSemanticsTest.countsTheOutputOfAProcessingTimeTimerBeforeTheFirstWatermark`.

**On real processes.** `processing_timer_output_rejected.py` passed.
