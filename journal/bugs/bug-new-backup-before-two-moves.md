# Bug new: a Kafka sink silently skipped the output of a backup from before two moves

**Found by:** A tester (a model) of the fix of bug 17, on real processes.

**Symptom:** The original had moved twice and published checkpoint 2001491. A backup of its log and store continued at 1002589. The sink got none of its output, and status showed no problem.

**Cause:** A takeover adds one margin to the log's last checkpoint ID, but each move of the original had added one too. Neither the backup's log nor its store shows those moves.

**First fix:** The sink waited while its progress exceeded the log's last checkpoint ID. Once the IDs had passed it, the waiting output was skipped (`old-log-passes-sink-progress`).

**Fix:** A takeover reads each sink's progress, raises the IDs above it, and logs which waiting output the original has published. Independently, the leader logs the start of each publication, and lets a sink skip only what this log has started. That covers a sink that was down at the takeover, and a copy in the original's location: the output waits, also after further moves, and `SINK_UNAVAILABLE` names the remedy.

**Cost:** A takeover contacts the sinks, and waits for the timeout of one that is down.

**Test:** The four tests of `RestoreOwnershipTest` whose names start with `backup`, and `SinkProgressTest.skipsNoOutputWhoseIdAnOriginalInTheSameLocationHasUsed`.

**Rerun:** The tester's case passes on real processes: the backup continues at checkpoint 3003783, and publishes all 10 records. Another tester restored a backup in place. Its sink now keeps waiting, which that script does not expect, and the remedy published all waiting output.
