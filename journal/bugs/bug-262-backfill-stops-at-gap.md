# Bug 262: a backfill with a gap stops when its state is full (open)

Found by an independent tester (a model), with `backfill_with_gap_stops.py`, which also stops 0.3.0. After a gap of an hour, 5,600 orders filled the state, and the job stayed paused.

**Cause.** The gap is a jump. It ends after 20 s of reading, or in a pause if 10,000 events have followed it. A paused partition gets neither.

Ending every jump in a pause was tried, and [made correct events late](bug-183-wrong-clock-in-backlog.md). A fix must read ahead without applying the records.
`SplitWatermarkTest.passesAGapThatTheRecordsOfAFullStateHaveFollowed` is an expected failure.
