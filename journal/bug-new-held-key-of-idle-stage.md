# `held-key-of-idle-stage` (open)

- **Found by:** a tester (a model), on real processes, in two of two runs.
- **Symptom:** A stage merges a busy source with an idle stage that holds an event. A fallback then refuses all keys until an operator acts.
- **Cause, read in the code:** `KeyedEpoch.applyProgress` limits the watermark below the lost one, which had passed the idle stage.
- **Fix and test:** none was attempted, for lack of time.
