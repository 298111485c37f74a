# Bug: a union of a record and a map changed a value that one branch keeps

**Found by** a tester (a model), on real processes. The first two symptoms were regressions of [the preference for the map branch](bug-new-avro-map-written-as-record.md).

**Symptom.** A `Map<String, Double>` was rounded in `map<float>`, and a `Map<String, Instant>` was truncated in a map of `timestamp-millis`, although the record branch kept both. An `Object` gained a record's default field, although the map branch kept it.

**Cause.** `AvroWriter.compileUnion` measured a loss only for a time that was the branch itself.

**Fix.** For a map or an `Object` in a union with a map branch, it measures the loss within the record and map branches: truncated times, rounded floats and added fields. The first branch with the least loss is written.

**Cost.** Such a value is traversed once more, and converted for each branch until one keeps it. Not timed.

**Test.** `AvroFormatsTest.selectsTheRecordBranchIfTheMapBranchRoundsANumber`, `selectsTheRecordBranchIfTheMapBranchTruncatesATime` and `selectsTheMapBranchIfTheRecordBranchAddsADefault` fail without the fix.
