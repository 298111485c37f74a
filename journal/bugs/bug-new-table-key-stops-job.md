# Bug new: One table key that could not be parsed stopped the job

Found by an independent tester (a model). After a `NumberFormatException` in a key format, no event was applied, and status did not name the record.

**Cause.** Only a `DecodeException` made a key invalid. Any other failure was retried indefinitely.

**Fix.** `NumberFormatException` and `DateTimeParseException` make a key invalid too. After any other failure, such as an unknown schema, the key may be that of any row, so the table still waits. Status now names the record and the remedy.

**Cost.** None known.

**Test.** `DataflowTableTest.skipsARecordWhoseKeyCannotBeParsed` and `waitsForAKeyThatMayBeValidAndNamesItsRecord`, which failed without the fix.

**Rerun.** The case passes on real processes.

**A second tester (a model).** The first version also counted any `IllegalArgumentException`. A registry token with a final newline throws one, which emptied a table with Avro keys and logged the token. The token is now stripped, and an invalid one is an outage that omits its value. `SchemaRegistryTest.stripsATokenAndReportsAnInvalidOneWithoutItsValue` failed before, and the case passes.
