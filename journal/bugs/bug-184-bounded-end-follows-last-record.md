# One out-of-order last record ended bounded input early

An independent tester (a model) found it with `bounded_end_follows_last_record.py`. After 10 hours of ordered readings and one of minute 60, a periodic timer that stops at the final watermark reported 35 of 300 periods.

The input's end was the head of the split's `EventTimeline`, which any older event lowers while a jump is pending, and which omits times that are ahead of their record or of the wall clock.
A split now also keeps its greatest event time. A position stores it only if it exceeds the head, in an optional field that 0.3.0 ignores.
Times over a year in the future still do not count: one in microseconds would keep a periodic timer running for 50,000 years of event time.

`SplitWatermarkTest.endsAtItsGreatestEventTimeDespiteAnOlderLastRecord` shows it, and the script passes.
