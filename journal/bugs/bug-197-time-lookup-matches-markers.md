# Bug 197: a start at a time counted old records of a transactional topic

Found by an independent tester (a model). On a topic whose records kept their original timestamps, `StartingOffsets.timestamp` counted 190 records instead of 50, and `restore --positions-at` repeated 90.

**Cause.** Kafka's ListOffsets also matches transaction markers, which have the broker's clock, and aborted records.

**Fix.** `TimestampScanner` reads on from that offset to the first record that is not aborted and has the time. The same lookup gives the time from which `lag_ms` counts after a restore.
A binary search would be faster, but skips records whose timestamps are out of order.

**Cost.** One fetch for each lookup on a topic without transactions. Otherwise the leader reads what lies between the marker and the record: a mirror's lag, or for a topic that was copied in bulk up to the whole partition.
One restore remembers the ranges that it has read. The duration on a large partition was not measured.

**Test.** `TimestampLookupTest`. On real processes: `timestamp_start_at_commit_marker.py`.
