# Bug: the Java client applied the creator of a job's own record

**Found by** a tester (a model), on real processes. It remained after [the other fixes of creators](bug-new-client-creators-empty-and-converted.md).

**Symptom.** A record's `@JsonCreator` took every component and changed one. The job stored 5, and the client returned 5,000.

**Cause.** The job ignores creators. The client must apply those of an application's own records, and could not tell the two apart.

**Fix.** A worker lists the records that have both a codec and a creator, with their components. The client asks for that list with `KF.RECORDS` on each new connection, ahead of its reads, and creates those records by their canonical constructors.
Another class, and another version of the job's class, keep their creators. So does every record if the worker is of 0.2.0, or if a custom codec writes it without a derived one.

**Cost.** One more pipelined command per connection. A listed record is buffered while it is decoded. A job without such records has the same mapper as before. Not timed.

**Test.** `AnnotatedRecordTest.keepsAValueThatACreatorWouldChange`, which was an expected failure, and `ignoresTheCreatorsOfNestedRecordsAndSubtypes`. `JobRecordIT` checks a read and a push on real processes. All three fail without the fix.

**A second tester (a model)** found, before this fix, that a delegating factory dropped a component, and that an empty generic component was refused or got the creator's default.
The list includes delegating creators, and a listed record's generic component may be absent. `keepsEmptyTypeArgumentsOfRecordsWithCreators` failed without the latter. On real processes, those five records are equal.

**A third tester (a model)** found that a listed record's creator still ran if it took the discriminator, and that creators which Jackson refuses made the record unreadable.
`ignoresACreatorThatTakesTheDiscriminator` and `readsARecordWhoseCreatorsJacksonRefuses` failed before their fixes. On real processes, the six reported records are equal.
That script also showed that the client did not pass a null to a converter whose wire type is `@Nullable`. It now does, and `convertsANullWireValue` failed before.
