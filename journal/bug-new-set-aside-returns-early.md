# `set-aside-returns-early` (open)

- **Found by:** a tester (a model), on real processes, in two of two runs.
- **Symptom:** `rejected set-aside` returns before the events behind each key's failed one are stored, so an immediate `replay --all` omits them. None is lost.
- **Cause, read in the code:** `HeldEventRecords.awaitOutcome` waits only for each key's first event.
- **Fix and test:** none was attempted, for lack of time.
