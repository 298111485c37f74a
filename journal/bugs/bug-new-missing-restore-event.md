# Bug new: a leader that was lost at a restore's commit logged no `state_restored`

**Found by** a review of the code (a model). It was reproduced only in a unit test.

**Cause.** The command logs the event after the commit, and the log did not tell a successor that its latest checkpoint was imported.

**Fix.** The entry has the restored checkpoint's ID. A new leader that finds it in the latest checkpoint logs the event.

**Cost.** The event can appear twice, and the successor's has only the two IDs.

**Test.** `RestoreEventTest`.
