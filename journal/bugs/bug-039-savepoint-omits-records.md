# Bug 39: a savepoint omitted the rejected records

**Found by:** A model, in [command-outcomes.md](../command-outcomes.md).

**Symptom:** A job that moved by a savepoint lost them.

**Cause:** A savepoint had only state and positions.

**Fix:** A savepoint contains the rejected records, and a cluster that restores it lists them. That includes the records of replays that its state does not reflect. They are one checksummed object, and no dead-letter sink gets them again.

**Cost and limits:** Version 4 of the manifest. A savepoint is larger by its records.

**Test:** `RestoredRecordsTest`. The bug has no script.
