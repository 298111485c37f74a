# Bug: an upgraded job with many files completed no checkpoint

**Found by** a developer (a model), by reading, and shown on real processes. The fix of bug 68 had caused it; it was never released.

**Symptom.** A 0.2.0 job had 20,000 small files, which grew beyond 8 KiB. After the upgrade, a checkpoint's log entry had 4,319,816 bytes, and the limit is 4,193,280.

**Cause.** Readers rewrote each fingerprint in format v2, which added 10 bytes, or up to 82 if a small file grew. 0.2.0 had reserved no room for that.

**Fix.** A fingerprint of format v1 stays in that format.

**Cost and limits.** A file under 8 KiB that 0.2.0 has read gains no prefix checksums, as was already so for larger ones. Its rotations and edits are judged without them. A fingerprint of under 32 bytes of a file still becomes v2, and can grow.

**Test.** `FileEditTest.keepsTheSizeOfAFingerprintOfFormatV1` fails without the fix. `LogEntrySizeTest.checkpointsAllStoredSplitsAlthoughTheyExceedTheLimit` shows that the coordinator keeps 50,000 stored splits through a leader change and a recovery.

[A later fix](bug-new-rotation-with-old-fingerprint.md) replaced this one and its first test, once log entries could have 16 MiB.

**Rerun.** The case passed in one run, with all 40,000 events and further checkpoints. So did a tester's upgrade with rotated and truncated files.
