# Bug: Jackson's annotations change the job's own record in the Java client

An independent tester (a model) found three cases in a review of earlier fixes. The shifted `Instant` and the second case were regressions that no release had.

| Symptom | Cause | Fix |
|---|---|---|
| `@JsonFormat` shifted an `Instant` by 8 hours or swapped day and month, and the shape `ARRAY` made a record unreadable | The annotation took precedence, although the job ignores it | The codec's form comes first. A number is converted only for a numeric shape or a `Duration`'s pattern |
| A sealed interface with `@ConvertWith` was unreadable | Jackson expected a discriminator in the wire form | `WireConverter` overrides `deserializeWithType` |
| An ignored getter, `READ_ONLY`, `@JsonIncludeProperties` or a filter on a container dropped a component, and `@JsonBackReference` failed | Only two forms of annotation were neutralized | None of them applies to a record |

**Cost.** Text that matches both ISO 8601 and a pattern such as `yyyy-dd-MM` is read as ISO 8601, also in an application's own class.

**Test.** New records in `CodecRulesTest.readsTheRecordOfAJobAsAnEqualRecord`, and `refusesANumberIfJsonFormatAsksForText`. They fail without the fix. The tester's case passed in one run on real processes.
