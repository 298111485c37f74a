# Bug: a restore that skipped input left a timer's event unreplayable

**Found by:** A tester (a model), by reading.

**Symptom:** A rejected event that a timer had emitted stayed listed, but could not be replayed.

**Cause:** It has no origin, so the restore assumed that the timer fires again.

**Fix:** It is kept. It is `ambiguous` unless the state is empty and no input is read again, so that no timer can repeat it.

**Cost and limits:** An operator decides about an ambiguous one.

**Test:** `RestoredRecordsTest`. Not run on real processes.
