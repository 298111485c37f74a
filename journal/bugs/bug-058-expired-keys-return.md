# Bug 58: expired keys returned under a longer TTL

Found by an independent tester (a model). Keys that had answered as absent had their old values after an upgrade that raised the TTL.

**Cause.** A snapshot has expired keys until a sweep removes them, and the new job judged them by its own TTL. A restore into such a job, and a job without TTL, did the same.

**Fix.** A stage's checkpointed clocks include the write time up to which keys have expired. Every epoch hides and sweeps those keys, whatever its TTL. Checkpoints of earlier releases lack that time, so the TTL should be raised only after a checkpoint of this release.

**Cost.** One more field for each stage in a checkpoint.

**Test.** `DataflowTtlChangeTest`.

**On real processes.** `expired_keys_return_after_upgrade.py` passed.
