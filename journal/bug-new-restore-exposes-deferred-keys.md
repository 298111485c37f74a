# `restore-exposes-deferred-keys` (open)

- **Found by:** a tester (a model), on real processes, in two of two runs.
- **Symptom:** `keyflow restore` in a stalled fallback gives healthy keys the non-retryable error of a held key for up to 1 s.
- **Cause, read in the code:** Without regain times, `HeldKeys.rebuildIndexes` treats deferred keys as held, and the job serves before they are applied.
- **Fix and test:** none was attempted, for lack of time.
