# Bug: a late write and a lost log brought a deleted record back

**Found by:** a review (a model) of the fix of bug 41, as `late-write-restores-deleted-record`.

**Symptom:** A timed-out write of a file of rejected records landed after a deletion had blanked a line. After a lost log, the record was listed again.

**Cause:** Only the log said which catalog had committed, so a restore without it trusted only blank lines. It cannot trust every catalog: that of a failed replay or restore would remove records that are nowhere else.

**Fix:** The sweep, which `rejected delete` runs before it returns, writes an empty marker beside the committed catalog. A restore without the log applies the latest marked catalog.

**Cost:** One listing for each sweep, and one write for each catalog.

**Test:** `RestoredRecordsTest.deletedRecordStaysDeletedAfterALateWriteAndALostLog` was an expected failure, and passes. The case has no script.
