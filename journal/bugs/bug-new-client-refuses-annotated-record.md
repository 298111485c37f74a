# Bug: the Java client refused a job's own record with some of Jackson's annotations

**Found by** two independent testers (models), on real processes.

**Symptom.** An error for a creator or any-setter that omits a component, `required = true` on an empty one, deduction, and a component whose declared type inherits `@JsonTypeInfo`.
Release 0.2.0 read none of these correctly either: it dropped the component in the first case, and gave an error in the others.

**Cause.** The job ignores these annotations, and the client applied them.

**Fix.** The job's form comes first. An object with a hidden component goes to the canonical constructor, if it has every required component and no other name that the annotation would bind.
A component that the job may omit is never required. The job's discriminator selects a sealed interface's record, and a record as the declared type needs none. Other JSON is bound as before.

**Cost.** Objects of an interface with deduction or class names are buffered. Not timed.

**Test.** Five more records in `CodecRulesTest.readsTheRecordOfAJobAsAnEqualRecord`, and `AnnotatedRecordTest.readsANullComponentThatOnlyJacksonRequires`. All failed without the fix.

**Rerun.** All 22 and all 20 of the testers' records are equal; with 0.2.0, 13 and 10 are. Two of the first tester's types got `property = "type"`, without which the job refuses them at its start.
