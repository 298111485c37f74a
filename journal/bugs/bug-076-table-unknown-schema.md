# Bug 76: An unknown schema ID in a table stopped the job

Found by an independent tester (a model). All events waited, even after a valid record had replaced that row.

**Cause.** The loader read a record whose decoder failed again without limit.

**Fix.** After 3 s it keeps the bytes, continues and retries them. Only lookups of that key throw, and status names the record.

**Cost.** During a registry outage, events that look up such a row wait after 3 s instead of 60 s. A key that cannot be decoded still stops the table, because its row is unknown.

**Test.** `DataflowTableTest.recordThatCannotBeDecodedYetAffectsOnlyItsKey`.

**Rerun.** The case passes on real processes.
