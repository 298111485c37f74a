# Bug: a converter's absent `Omittable` was read back as a present null (partly open: `omittable-wire-type`)

**Found by** an independent tester (a model), on real processes.

**Cause.** A converted component counted as required, so its absent wire value was written as null.

**Fix.** Such a component is omitted from JSON. The job and the Java client convert a missing one from `Omittable.absent()`. Stored state is unchanged.

**Cost.** `toWire` runs twice when such a component is written as JSON. Input that lacks it is no longer rejected.

**Still open** if the component is also `@Nullable`: omission already means its own null, so the absent wire value is written as null, and read as a null component. JSON has no third form.

**Test.** `AnnotatedRecordTest.readsAnAbsentWireValue` failed before the fix. `jobAndClientReadEachCombinationOfAbsentWireValues` covers both readers, and `readsAnAbsentWireValueOfANullableComponent` is an expected failure. The tester's case was not rerun.
