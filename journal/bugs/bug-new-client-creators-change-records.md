# Bug new: Jackson's creators and type annotations changed values in the Java client

Found by an independent tester (a model). An enum's creator changed a constant, a record's creator or any-setter dropped a component, and `defaultImpl` replaced a subtype.

**Cause.** The job ignores these annotations, and the client applied them.

**Fix.** The job's names of constants and subtypes are read first. A component that a creator or an any-setter would discard is an error, because the client cannot tell the job's record from an application's.

**Cost.** Such records are buffered. The errors that remained are [fixed separately](bug-new-client-refuses-annotated-record.md).

**Test.** `CodecRulesTest.callsTheCreatorOfAnEnumOnlyForOtherNames`, `readsASubtypeThatJacksonsAnnotationsDoNotList` and the predecessor of `refusesAHiddenComponentInAnObjectOfAnotherType`, which failed without the fix.

**Rerun.** The job now refuses two of the tester's types at its start, so one was removed and one corrected. Of the 21 records, 15 are equal and 6 give an error, so the case still failed.

**A second tester (a model).** The first version refused records with a delegating or disabled creator. It also missed enums as map keys, a factory with other names or another order, and subtypes with `@JsonName`. Five tests in `CodecRulesTest` failed before their fixes. Of that tester's 20 records, 17 are equal and 2 give an error. The wrong one is [`omittable-wire-type`](bug-new-omittable-wire-type.md).

**A third tester (a model).** Components were still dropped, and converters skipped or swapped, by creators with implicit names or another parameter count, by a second constructor and by `@JsonSetter`'s handling of nulls.
Parameters are now matched by their JSON names, and a null is kept where the component's type allows it. Four more records in `CodecRulesTest` failed before that fix. On real processes, all 8 of that tester's records are equal.

**A fourth tester (a model).** `@JsonSetter` still skipped the nulls of a nested list, and a creator's `Number` parameter got the converted value instead of the wire value. Both are fixed, with two more records that failed before. That case was not rerun on real processes.

Empty components and further annotations are [fixed separately](bug-new-client-creators-empty-and-converted.md).
