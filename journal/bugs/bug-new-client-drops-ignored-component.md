# Bug: The Java client drops a component of the job's own record

An independent tester (a model) found it: a component with `@JsonIgnore` was null although HTTP had its value, and a date with `@JsonFormat` was unreadable.

**Cause.** The job ignores these annotations of Jackson, and the client applied them.

**Fix.** `@JsonIgnore` and `@JsonIgnoreProperties` hide no component of a record. Text that a `@JsonFormat` does not match is read with the codec.

**Cost.** The client cannot tell the job's records from an application's, so the latter get such components too. A pattern that also matches the codec's text, such as `yyyy-dd-MM`, still takes precedence.

**Test.** Three new records in `CodecRulesTest.readsTheRecordOfAJobAsAnEqualRecord` fail without the fix. The tester's case passes.
