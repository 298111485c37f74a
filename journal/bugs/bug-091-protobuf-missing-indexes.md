# Bug 91: a record without message indexes lost its first field

Found by an independent tester (a model).

**Symptom.** `createUncheckedFormat` delivered a first field of four characters as `""`.

**Cause.** The field's bytes were read as indexes, which were not checked.

**Fix.** A field tag reads as a count of at least 4 indexes. Such a count must equal the message type's nesting depth, and no index may be negative. The second check alone misses text such as `BDFH`. For a type at depth 4 or more, some bytes are valid in both readings; `createFormat` with a registry checks the exact indexes.

**Cost.** Two comparisons per record.

**Test.** `ProtobufFormatsTest.rejectsAnUncheckedRecordWithoutIndexes` failed without the fix. On real processes, `formats/protobuf_missing_indexes.py` passed in one run.
