# `upgrade-holds-deferred-events` (open)

- **Found by:** a tester (a model), on real processes, in two of two runs.
- **Symptom:** An upgrade that changes an event type during a stalled fallback holds events that never failed.
- **Cause, read in the code:** Deferred events are stored as held events, but status, listings and the upgrade's check omit them.
- **Fix and test:** none was attempted, for lack of time.
