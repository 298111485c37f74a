# Bug: The Avro sink writes a record as another record of the union

An independent tester (a model) found it: `Deleted` was published as `Created`, and an `OffsetDateTime` lost its offset although the union had `string`.

**Cause.** Names were compared only for a sealed interface, because a codec's schema has no class names. Only truncated digits counted as a loss.

**Fix.** `TypeNames` supplies the class names. If a branch has the name of the record or enum, the other records or enums are excluded. A lost offset counts as a loss.

**Cost.** An event that its own branch cannot hold now fails, even if a branch with another name could hold it.

**Test.** `AvroFormatsTest.writesARecordOrAnEnumInTheBranchWithItsName` and `prefersTheBranchThatKeepsAnOffset`. They fail without the fix. The tester's case passed in one run on real processes.
