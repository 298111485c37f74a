# Bug: an event could not be replayed after an enum became a string

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The replay failed with a type error. Release 0.2.0 applied it.

**Cause:** Since bug 33, only the binary form was converted.

**Fix:** If that conversion is refused, the JSON form is parsed, provided that the new type has every field and the same converters.

**Cost and limits:** None.

**Test:** `RejectedRecordReplayTest.replaysAnEventWhoseEnumHasBecomeAString`. The tester's case passed on real processes, in one run.
