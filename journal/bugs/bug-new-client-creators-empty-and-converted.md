# Bug: Jackson's annotations still changed a job's records in the Java client

**Found by** a developer and by an independent tester (both models), on real processes.

**Symptom.** A creator that omits an optional component supplied its default for an empty one (`creator-defaults-empty-component`). A creator's `Number` parameter got the wire value, so 12.34 became 1234, a regression of [the earlier fix](bug-new-client-creators-change-records.md).
`@JsonSetter`, `@ConstructorProperties`, delegating constructors and case-insensitive names changed other values. Injection, object IDs and class names gave errors.

**Cause.** The job ignores these annotations, and the client applied them. An omitted component also looked like one that the job's record lacks, which an application's creator may derive.

**Fix.** A view writes such an empty component as `null`, so the client uses the canonical constructor. It also does so if `null` is a different value, as for `Omittable`, and for a record with a converter and a creator, a delegating canonical constructor or names that differ only in case. Buffering keeps `-0`.

**Cost.** Other clients see that `null` too. Sinks and records without these annotations are unchanged. Not timed.

**Test.** `AnnotatedRecordTest`. Its `keepsAnEmptyComponentThatACreatorOmits` was an expected failure. With the fix reverted, 11 of its 24 cases fail.

**Rerun.** On real processes, three empty components stay empty. Of the tester's 36 valid records, 34 are equal, and 17 were before. So are all 673 generated ones, of which 671 were.

The other two have a creator that takes every component and changes one, which is [fixed separately](bug-new-creator-changes-value.md).
