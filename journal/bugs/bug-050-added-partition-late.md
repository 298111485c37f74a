# Bug 50: in-order events of an added partition were late

Found by an independent tester (a model). After partitions were added, windows closed with too low counts and scans were rejected.

**Cause.** The watermark advanced during the up to 5 s until the leader found and assigned a partition.

**Fix.** One task of each source with event time lists the splits every `source.watermark-interval` (`UnassignedSplits`). The unassigned splits count as one idle split that was empty when a listing last found none, so `WatermarkGate` delays each watermark until a later listing. That also covers backfills, new files and custom connectors, and needs no leader. After 15 s of waiting, status names the partition or the failure. A source without splits is listed by all its tasks. A tester showed that one listing during a broker's pause delayed the next for three times as long, so only two slow listings in a row now delay the next, by at most 3 s.

**Cost.** Each watermark waits for the next listing and a margin of 100 ms, and stops while the source cannot be listed. One worker lists each such source five times a second.

**Test.** `DataflowLatenessTest.waitsForAnAddedPartitionThatIsNotAssignedYet` and `waitsForTheFirstPartitionOfASourceThatHadNone`, `UnassignedSplitsTest`.

**On real processes.** `added_partition_late_events.py` passed. `pause_delays_watermark.py` passed. `first_file_is_late.py` passed.
