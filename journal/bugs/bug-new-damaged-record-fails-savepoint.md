# Bug: damaged Base64 in a rejected record failed every savepoint

**Found by:** A tester (a model), by reading.

**Symptom:** The copy of the rejected records threw an exception. The fix of bug 39 caused this.

**Cause:** Only lines that are not JSON were treated as damaged.

**Fix:** Savepoints and restores log such a record and continue without it.

**Cost and limits:** None.

**Test:** `RestoredRecordsTest.savepointOmitsARecordWithDamagedBase64`. It was not run on real processes.
