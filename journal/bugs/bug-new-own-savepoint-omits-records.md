# Bug: a cluster's own savepoint did not bring its rejected records

**Found by:** A tester (a model), on real processes.

**Symptom:** On an empty store, they were lost. On an earlier backup of the store, one was lost and another applied twice.

**Cause:** The cluster ID alone decided that the store's records continue the savepoint.

**Fix:** A savepoint leaves a marker in the store. Without it, the savepoint's list replaces the store's records, as another cluster's does. Comparing checkpoint IDs would fail for the second restore on a new store.

**Cost and limits:** One empty object for each savepoint, which is never deleted.

**Test:** `RestoredRecordsTest`. The tester's three cases passed, in one run each.
