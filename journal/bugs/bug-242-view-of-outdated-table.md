# Bug 242: views answered from an outdated table without a time limit

Found by an independent tester (a model), with `view_uses_outdated_table.py`: 32 s after a row's commit, with `source.max-table-lag` of 6 s, a view still showed the old row.

**Cause.** Views checked only the rows that a recovery or a handoff requires. Tasks also checked the copy's age.

**Fix.** Both use `ReferenceTables.areCurrent`.

- **Cost.** Views with a lookup are refused while the table is older than that, as the manual already said.
- **Test.** `DataflowTableTest.viewWaitsForATableThatHasBeenUnreadableForTheMaximumLag`.
