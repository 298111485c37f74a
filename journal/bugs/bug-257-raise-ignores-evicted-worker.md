# Bug 257: the feature level was raised while a worker of 0.3.0 was unreachable

Found by an independent tester (a model), with `raise_ignores_unreachable_worker.py`. The worker was paused for 5 s, and exited when it continued.

**Cause.** The check covered only members and responsive standbys, and the worker had been evicted.

**Fix.** A worker that the leader still remembers, and that has neither drained nor been replaced under its name, is listed as unreachable and prevents the raise.

- **Cost.** After the loss of a worker, a raise waits for up to 60 s.
- **Limit.** The cluster has no list of the workers that should exist. After 60 s of silence, or for a new leader, an evicted worker counts as removed.
- **Test.** `FeatureLevelRaiseTest`.
