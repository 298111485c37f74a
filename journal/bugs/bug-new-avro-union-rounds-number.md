# Bug: an Avro union rounds a number that its other branch keeps

**Found by:** a tester (a model), on real processes, in two of two runs.

**Symptom:** A `Map<String, BigDecimal>` went to `map<double>` instead of a record with a decimal, which was a regression of the preference for map branches. A record's `double` goes to a record with a `float` instead of `map<double>`.

**Cause:** `AvroWriter.measureLoss` had no case for doubles. For a Java record, the branches' losses are not compared.

**Fix:** A number that a double changes counts as a loss. The second case is open as `avro-union-rounds-record`; no fix was tried.

**Tests:** `AvroFormatsTest.selectsTheRecordBranchIfTheMapBranchRoundsADecimal` fails without the fix, and that case passes on real processes. `selectsTheMapBranchIfTheRecordBranchRoundsAComponent` is an expected failure.

**Cost:** Two `BigDecimal`s for each double within a union that has a map branch.

**Since 0.3.0,** [indistinguishable-values](../indistinguishable-values.md) replaces what is open above.
