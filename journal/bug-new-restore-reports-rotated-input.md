# `restore-reports-rotated-input` (open)

- **Found by:** a tester (a model), on real processes: two of two runs.
- **Symptom:** A restore just after a rotation prints `Skipped input` for input that exists. Answers stay correct.
- **Cause, read in the code:** Not established.
- **Fix and test:** none was attempted, for lack of time.
