# Bug: a restore listed two records of one event

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The source rejected a record, and after a restore its stage did. A restore that skipped the input listed both, and their replay counted twice. The fix of bug 31 caused this.

**Cause:** Repetitions were recognized only by equal content.

**Fix:** `RepeatedRejections` prefers, for each origin, the records of the state that is being replaced. Among superseded ones it keeps the one furthest upstream. It also recognizes a replay that an upgraded stage has rejected again. A savepoint's records are now counted on the heap only if they equal a superseded record. A tester's case with 8 million records still did not serve within its 100 s, in one run on an overloaded machine; the coordinator did not exit.

**Cost and limits:** Up to two more passes over the superseded records. Two rejections with a rename of the source between them are still not recognized as one (by reading).

**Test:** `RestoredRecordsTest.keepsOneRecordOfAnEventThatWasReadAgainAndRejectedElsewhere`. The tester's case passed on real processes, in one run.
