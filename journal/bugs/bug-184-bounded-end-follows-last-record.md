# One out-of-order last record ended bounded input early

An independent tester (a model) found it with `bounded_end_follows_last_record.py`. After 10 hours of ordered readings and one of minute 60, a periodic timer that stops at the final watermark reported 35 of 300 periods.

The input's end was the head of the split's `EventTimeline`, which any older event lowers while a jump is pending, and which omits times that are ahead of their record.
A split now also keeps its greatest event time. A position stores it only if it exceeds the head, in an optional field that 0.3.0 ignores.
Times in the future still do not count. A first version counted them up to a year, and another tester (a model) showed that one wrong clock then made every key's periodic timer run for that year: 218,765 reports instead of 300.

`SplitWatermarkTest.endsAtItsGreatestEventTimeDespiteAnOlderLastRecord` shows it, and the script passes.
