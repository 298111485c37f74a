# Bug new: The Java client read null for a converted component

Found by an independent tester (a model). The wire value was an empty `Optional`. It was never released.

**Cause.** Jackson calls no `deserialize` for a null or an absent property.

**Fix.** `WireConverter` converts the empty value too, unless the component is nullable.

**Cost.** None.

**Test.** `CodecRulesTest.convertsAnEmptyWireValue`, which failed without the fix.

**Rerun.** The records are equal on real processes.
