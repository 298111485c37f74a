# A processing-time result was late when its stage's idleness ended

An independent tester (a model) found it with `timer_output_late_after_idleness.py`. A sparse source's processing-time windows were merged with a busy source into event-time windows, and 3 of 4 results were rejected as late. A timer that failed once in an idle stage had the same effect.

Later stages pass an idle stage, so its timers' output took the present as its timestamp, but only while it was idle. A record or a held key ended that at once, and the output then got the watermark from before the idle period.

A stage now remembers the last processing time at which it was idle, and no timer's output has an earlier timestamp. Checkpoints have that time, in an optional field that 0.3.0 ignores, until the watermark passes it.
At the end of bounded input, the output also follows a watermark that idle advance has taken beyond the last event.

The cost: if such a stage continues with a backfill after it was idle, those results have the time of that idleness instead of the backfill's, so later windows have them later.

`DataflowLatenessTest.givesTheOutputOfAProcessingTimeTimerATimeAfterItsStagesIdleness` shows it, and the script passes.
