# Bug: the Java client changed the empty values of nested optional types

**Found by** a tester (a model), on real processes: 43 of 700 generated records.

**Symptom.** An empty `Optional<Omittable<T>>` or `Optional<Optional<T>>` was read as a present one.

**Cause.** For an absent property, Jackson wraps the null value of the `Optional`'s content.

**Fix.** Such an absent `Optional` is empty, as it is for the job's codec. Other types keep Jackson's deserializer.

**Test.** `AnnotatedRecordTest.keepsAnEmptyOptionalOfAnOptionalType` fails without the fix.

**Still open: `nested-optional-types`.** 32 of those records still change. In those examined, two empty values share a JSON form, or the outer type is `@Nullable`, which Jackson's types do not show.
Distinct forms would change the JSON of existing views. `distinguishesTheEmptyValuesOfNestedOptionalTypes` is an expected failure.

**Since 0.3.0,** [indistinguishable-values](../indistinguishable-values.md) replaces what is open above.
