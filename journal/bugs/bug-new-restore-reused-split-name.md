# Bug: a restore judged a rejected record by its split's name

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a rotation or a recreated topic, `--skip-missing-input` dropped a record and its confirmed replay. By reading, it also kept a record of a renamed file, which then counted twice.

**Cause:** A record stored no identity of its split.

**Fix:** The leader adds `split_identity` from the checkpoint's positions when it stores a record, and `SkippedInput` finds positions by it.

**Cost and limits:** One more field in each stored line. The name still decides for records of 0.2.0 and among files with the same first line. An event that is set aside after its file's rotation gets the new file's identity.

**Test:** `RestoredRecordsTest.keepsARecordOfASplitWhoseNameWasReused` and `SkippedInputTest`. The tester's case passed once with a replayed line, and once with Kafka.
