# Bug: output that 0.2.0 had committed but not logged was published again

**Found by** the author of [the fix of bug 81](bug-081-deleted-progress-topic.md) (a model), by reading.

**Symptom.** On real processes, 0.2.0 lost its quorum during a publication of 200,000 records. The progress topic was deleted, and after the upgrade the output had 400,000.

**Cause.** Only a logged start made missing progress an error, and 0.2.0 logged none. A restore without the log made the same assumption about manifests.

**Fix.** A sink's first unconfirmed checkpoint counts as possibly published if an earlier release wrote its manifest and the log shows an earlier publisher. Without the log, every such manifest with output does.
If the progress is missing, the sink or the restore then waits and names the remedy.

**Cost.** A sink that an earlier release opened, but that never committed anything, leaves the same traces. After the upgrade, its operator must produce the value 0 once.

**Test.** `SinkProgressTest.waitsIfAnEarlierReleaseCanHaveCommittedAndTheProgressIsLost` and `refusesARestoreOfAnEarlierReleaseWithoutTheLogAndTheProgress`, which fail without the fix.

**Rerun.** The sink waited, and after the remedy each record appeared once. So it did with the log lost too, and with the topic kept.
