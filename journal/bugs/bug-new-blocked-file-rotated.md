# Bug new: A file that was rotated while a record blocked it lost its position

**Found by** a developer (a model), while fixing [the fallback of a rotated file](bug-new-fallback-replays-rotated-file.md). On real processes, a failing record blocked a log after 20 events, and the log was rotated. The new file had the same header. Its first 20 events were skipped, and the old 20 counted twice. That happened in four of four runs, and not with another header.

**Cause.** The reader continues past a blocking record, so the saved fingerprint ends after the saved position. Such a fingerprint was ignored, and the position matched any file that was long enough.

**Fix.** It now counts like any other. `FilePositionVerifier` compares it, and `FileCursor` refuses a file that lacks its lines.

**Cost.** A running reader already refused an edit of those lines. That wait now also outlasts a restart, until `keyflow restore --skip-missing-input`, which continues at the blocking line.

**Tests.** `FileRotationTest.continuesAFileThatIsRotatedWhileARecordBlocksIt` and `FileEditTest.continuesAtABlockingRecordOnceItsEditIsAccepted`. All nine cases fail without the fix.

**Rerun.** The four cases pass on real processes, two of them with a restart of all nodes.
