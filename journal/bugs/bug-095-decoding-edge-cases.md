# Bug 95: decoding accepted duplicates, and held or rejected valid records

Found by an independent tester (a model).

**Symptom.** A repeated discriminator and equal elements of a `Set<byte[]>` were accepted. A `YearMonth` after 9999 held its key. Two unknown names in a set of an enum with `@JsonFallback` were rejected.

**Cause.** Records skip the discriminator as an unknown field. Duplicates were found by `equals` on decoded values. `YearMonth.parse` needs a plus sign that `toString` omits.

**Fix.** `UnionCodec` counts discriminators if the record skipped several values. `DuplicateDetector` compares byte arrays by content, and unknown names by their input. The parser accepts both forms of a year-month, so stored values decode. A map whose unknown keys have different values is still rejected, now with the true cause: accepting it would drop a value.

**Cost.** An object of a sealed interface that has unknown fields or another such object within it is scanned twice. Each set element costs one more hash lookup. Not measured.

**Test.** `DecodingEdgeCasesTest` failed without the fix. On real processes, `jobs/decoding_edge_cases.py` passed in one run.
