# Bug new: a Kafka sink silently skipped the output of a backup from before two moves

**Found by:** A tester (a model) of the fix of bug 17, on real processes.

**Symptom:** The original had moved twice and published checkpoint 2001491. A backup of its log and store continued at 1002589. The sink got none of its output, and status showed no problem.

**Cause:** A takeover adds one margin to the log's last checkpoint ID, but each move of the original had added one too. Neither the backup's log nor its store shows those moves.

**Fix:** The leader compares `SinkPublisher.getLastPublishedId` with the log's last checkpoint ID. If the sink is ahead, the output stays unpublished, and `SINK_UNAVAILABLE` names the cause and the remedy: continue from the backup's store with an empty log, which gives a new cluster ID.

**Cost and limits:** One default method in the connector API, and the sink waits for the operator. The check detects nothing once the log's IDs have passed the sink's, by checkpoints or by another move: output that is still waiting then is skipped (`old-log-passes-sink-progress`, an expected failure in the same test class).

**Test:** `RestoreOwnershipTest.backupFromBeforeTwoMovesKeepsTheOutputThatItsSinkSkips` fails without the check, and also runs the remedy.
In one run of the tester's case, status showed the wait reason and the unpublished records. The script still fails, because it accepts only publication. The remedy was not run on real processes.
