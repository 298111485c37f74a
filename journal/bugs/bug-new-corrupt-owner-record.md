# Bug: a corrupt owner record left a replaced cluster running

**Found by:** a review (a model) of the takeover code, as `corrupt-owner-record`.

**Symptom:** After a takeover with the cluster's own ID, the predecessor passed `OwnerCheck` if the successor's record was corrupt.

**Cause:** Both have one cluster ID, only the record's content had the location, and a corrupt record was ignored.

**Fix:** The record's name ends in a digest of the location. A corrupt record with another name is a conflict, and status names the remedy. Treating every corrupt record so would have stopped a healthy cluster whose own record is damaged.

**Cost:** A corrupt record of an earlier release has no digest, and needs `restore --take-over`.

**Test:** `RestoredRecordsTest.replacedClusterIsFencedAlthoughItsSuccessorsRecordIsCorrupt` was an expected failure, and passes. `RestoreOwnershipTest.corruptOwnerRecordIsAConflictOnlyIfAnotherLocationWroteIt` covers the status and the remedy. The case has no script.
