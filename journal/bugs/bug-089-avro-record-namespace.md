# Bug 89: an Avro record was bound to the wrong record of a sealed interface

Found by an independent tester (a model).

**Symptom.** `returns.Created` was read as `Created`, although another record had `@JsonName("returns.Created")`.

**Cause.** `JavaType.findRecordName` tried the simple name first.

**Fix.** The full name is tried first, in reading and in writing.

**Cost.** None per record.

**Test.** `AvroFormatsTest.prefersTheFullNameOfARecord` failed without the fix. On real processes, `formats/avro_record_namespace.py` passed in one run.
