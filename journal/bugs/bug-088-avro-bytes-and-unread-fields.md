# Bug 88: valid Avro records were changed or rejected

Found by an independent tester (a model).

**Symptom.** Under the schema `"bytes"`, a value lost or gained its first byte, or was rejected. Latin-1 text or an empty decimal in an unread field rejected a record, and so did `_id` beside `Id`.

**Cause.** Confluent's serializers omit the length of top-level bytes. Unread fields were converted and then discarded. Each field was matched without regard to closer matches.

**Fix.** `BytesFraming` adapts all four registry formats and encoders. Unread fields have the type `JavaType.UNREAD`, whose strings, bytes and map keys are not interpreted. The closest field is bound; a tie is still rejected, not guessed.

**Cost.** One copy of each top-level bytes value. Such values that 0.2.0 wrote have a length prefix, which is now read as content.

**Test.** `AvroFormatsTest.framesTopLevelBytesWithoutALength`, `ignoresTheContentOfUnknownFields` and `bindsOnlyTheClosestFieldName` failed without the fix. On real processes, `formats/avro_bytes_schema.py`, `formats/avro_unknown_fields.py`, `connectors/avro_valid_records_misread.py` passed in one run.
