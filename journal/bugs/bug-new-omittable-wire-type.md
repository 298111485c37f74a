# Bug: a converter's absent `Omittable` was read back as a present null

**Found by** an independent tester (a model), on real processes.

**Cause.** A converted component counted as required, so its absent wire value was written as null.

**Fix.** Such a component is omitted from JSON. The job and the Java client convert a missing one from `Omittable.absent()`. Stored state is unchanged.

**Cost.** `toWire` runs twice when such a component is written as JSON. Input that lacks it is no longer rejected.

**With `@Nullable`,** omission already means the component's own null, so an empty wire value is written as null. The client read that as a null component, also for an `Optional`.
It now converts the empty value that the converter can produce. If that is both `absent()` and `of(null)`, JSON has no third form, and writing `absent()` is an error that names the remedy.
So is an absent element of a collection, which became a present null. The absent value of a `@Nullable Omittable` is omitted.
A job's input is read as before: the null of a `@Nullable` component reaches no converter. Refusing these types at the start was rejected, because it would stop jobs that never write such a value.

**Test.** In `AnnotatedRecordTest`, `readsAnAbsentWireValue` failed before the first fix, and four more before the second.

**Rerun.** On real processes, all 20 of the tester's records are equal.
