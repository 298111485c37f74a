# Bug 30: another cluster's savepoint dropped replays and records

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a lost log, or a move and back, restoring a savepoint lost 5 replayed events and made 5 listed ones unreplayable.

**Cause:** For a savepoint of another cluster ID, all of this cluster's records and replays were superseded, and the savepoint had none of its own.

**Fix:** Restoring another cluster's savepoint lists the rejected records that its state lacks. The savepoint contains them (bug 39), and `KeptRecords` makes them the output of the imported checkpoint. The same log entry unlists equal records of this cluster. Comparing offsets alone was rejected: the other cluster may have replayed a record, which would then count twice.

**Cost and limits:** Records that were replayed after such a savepoint are listed again, not replayed by themselves. A savepoint of 0.2.0 has no records, so the offsets decide for it.

**Test:** `RestoredRecordsTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
