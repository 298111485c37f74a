# Bug 72: A view showed an older table row after a handoff

Found by an independent tester (a model). A client read `new` and then `old` with one attempt and version.

**Cause.** Only tasks waited for the previous owner's rows. The previous owner also kept answering from rows that it read after passing on its offsets.

**Fix.** `TableViewReader` refuses a read that has looked up a table in either situation.

**Cost.** Such views get retryable errors for that time. Each lookup increments a thread-local counter.

**Test.** The two `viewOfThe...Owner` tests of `DataflowTableTest`.

**Rerun.** The script no longer sees `old`, but ends with a timeout: its registry never returns, so the new owner can never decode the row. With a registry that returns after 8 s, it passes.
