# Bug: a job reads fewer files than with 0.2.0 (open: `file-count-limit`)

**Found by** a developer (a model), on real processes. It is a cost of the fix of [bug 13](bug-013-oversized-log-entry.md).

**Symptom.** Of 20,000 files with short names, 14,664 are read, and status names the rest. 0.2.0 read all.

**Cause.** All positions share one log entry of 4 MiB. `SplitBudget` admits 3 MiB, and reserves 128 bytes for the progress of each split.

**Why it is open.** A higher budget is unsafe: positions grow as files are read, and an oversized entry stops all checkpoints. A fix needs smaller positions, or several entries per checkpoint. Neither was tried.

**Test.** `LogEntrySizeTest.addsAllSplitsWhoseActualPositionsFitInOneEntry`, an expected failure. [An upgraded job](bug-new-upgrade-grows-positions.md) keeps all its files, but gets no new ones while it is above the limit.
