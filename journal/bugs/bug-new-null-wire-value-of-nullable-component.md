# Bug: the Java client read a null wire value as a null component

**Found by** a tester (a model), on real processes.

**Symptom.** A `@Nullable` component had a converter that turns `""` into a null wire value. The client returned null for `""`.

**Cause.** For a nullable component, the client converted a JSON null only to an empty `Optional` or `Omittable` wire value.

**Fix.** It passes the null to a converter that produces null wire values. A job omits a null component, so the two have distinct forms. A job's own JSON input is unchanged: there, null is a nullable component's empty value.

**Test.** `AnnotatedRecordTest.distinguishesANullWireValueFromANullComponent` fails without the fix.
