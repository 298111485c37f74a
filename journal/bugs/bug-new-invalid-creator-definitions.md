# Bug: the Java client could not read a job's record whose creators Jackson refuses

**Found by** a tester (a model), on real processes. It remained after [the earlier fix](bug-new-creator-changes-value.md).

**Symptom.** Each read threw "Cannot decode the value" for an annotated canonical constructor beside another creator, two delegating creators, a delegating canonical constructor, a duplicate parameter name or an unreadable parameter type.

**Cause.** The client predicted which creators Jackson refuses, and its list was incomplete.

**Fix.** The client lets Jackson build the record's deserializer once, and disables the creators of a job's record if that fails. A worker also lists a record whose canonical constructor is delegating or disabled.

**Cost.** One more deserializer is built for each such class.

**Test.** `AnnotatedRecordTest.readsARecordWithAnInvalidCreatorDefinition` fails without the fix.
