# Bug: repeated restores lost, repeated and multiplied the records of dropped files

**Found by:** A tester (a model), in random runs on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After lost logs, `--empty` listed no record of a replayed event | The lost log forgot that a file had been dropped. A record with an unknown name and no identity then counted as that of a renamed file, which is read again | The store [records drops](bug-new-held-event-of-recreated-topic.md) |
| A restore listed a record that its state had, or that a repeated replay applied | A dropped file leaves no position | It is `ambiguous`, unless it was first rejected directly after the savepoint |
| A line was replayable under two names of its file | Records were compared by name | All but one are `ambiguous` |
| Ambiguous copies grew with each restore, to 18 for one event | Equal records without an origin all counted as distinct events, also the copies that restores and failed replays had made | Only first rejections, records that are unresolved at the same time, and records of one checkpoint count as distinct |
| After a lost log, a record that was replayed twice was listed twice | The inherited replay gave both copies one checkpoint ID | It uses a free ID |
| A retained checkpoint got an ambiguous record back as replayable | A restore in between had cleared the mark | Each former ID tells whether the record was ambiguous there |

**Cost and limits:** An operator decides about more records. One event can still have an ambiguous record for each stage and file name. A restore with ambiguous records reads the records once more.

**Test:** `RestoredRecordsModelTest` runs the real restore against a model of the workers, with 40 random steps for each seed. Before the fixes, 107 of 200 seeds failed: 34 lost an event, 46 repeated one and 27 had over four ambiguous copies. After them, the last run of 703 seeds passed. The tester's random run passed with files (seeds 2 and 7) and with Kafka (seed 1). Seed 2 had also passed once just before the fixes, as its course depends on timing.
