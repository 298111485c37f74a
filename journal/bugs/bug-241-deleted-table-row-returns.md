# Bug 241: a table row that retention had deleted returned at a handoff

Found by an independent tester (a model), with `deleted_table_row_returns.py`. Within one attempt, a key's answers and its published output went from no row back to the row.

**Cause.** Each worker removes such rows at its own refresh, every 10 s. The versions that workers pass to each other had only the end of what a copy had read, and not its start.

**Fix.** A split's start offset travels as the position of a further split with a marked identity. So handoffs, shuffled batches and the previous owner's views wait for it by the existing rules, and a worker that lacks it refreshes at once. No message has changed: a worker of 0.3.0 does not know that split, and refreshes too.

- **Cost.** One early refresh on each worker after a deletion. During an upgrade, workers of 0.3.0 refresh at every change of such a table.
- **Test.** `DataflowTableTest.viewOfTheNextOwnerShowsNoRowThatRetentionHasRemovedAtThePreviousOne`.
