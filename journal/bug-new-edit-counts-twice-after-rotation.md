# `edit-counts-twice-after-rotation` (open)

- **Found by:** a tester (a model), on real processes: two of two runs each.
- **Symptom:** An edited file that waits beside its backup counts twice after one rotation (`NAME.bak`) or after the ninth (`NAME.1`).
- **Cause, read in the code:** `FilePositionVerifier.mayNameBackup` does not pair `NAME.1` with `NAME.bak`, and `ContentMatch.streamLaterSiblings` sorts `NAME.10` before `NAME.9`.
- **Fix and test:** none is in the product yet.
