# Bug 90: the Avro sink changed values

Found by an independent tester (a model).

**Symptom.** Under `[timestamp-millis, string]`, an `Instant` lost its nanoseconds. An unpaired surrogate became `?`. Times before 1970 were rounded up.

**Cause.** Branches were ranked without their logical types. Strings went to Avro unchecked. `ChronoUnit.between` truncates toward the epoch.

**Fix.** A time takes the branch that truncates it least, and plain text and numbers prefer a plain branch. An unpaired surrogate fails the event, in map keys and with `createDatumEncoder` too, and so does a malformed UUID for a `fixed`. Times round down.

**Cost.** One more copy of each string, and a second parse of a time in a union of several types. Not measured.

**Test.** `AvroFormatsTest.selectsATimeBranchOnlyIfItKeepsTheValue`, `truncatesTimesBeforeTheEpochDownward`, `refusesToWriteTextThatWouldChange` and `refusesToWriteADatumWithAnUnpairedSurrogate` failed without the fix. On real processes, `repairs/avro_sink_changes_values.py`, `formats/avro_time_before_epoch.py` passed in one run.
