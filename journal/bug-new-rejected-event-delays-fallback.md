# `rejected-event-delays-fallback` (open)

- **Found by:** a tester (a model), on real processes, in two of two runs.
- **Symptom:** With `rejectAfterRetries(5)` before a stage with event-time timers, one failing event made a fallback refuse all keys for 7.9 s (limit 5 s).
- **Cause, read in the code:** The replay repeats all retry delays, and the later stage waits for the held event.
- **Fix and test:** none was attempted, for lack of time.
