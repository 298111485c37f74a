# Bug new: after a recovery, a later stage's lag omitted the keys that an earlier stage held

**Found by** the random simulation, with seed 5023459 (Q3).

**Symptom.** A key of the first stage had been held for 4 s when a worker was lost. A source function hung, so the job served without catching up. The second stage lacked two held events, the older one 5 s old, and answered with a `lag_ms` of 1,877.

**Cause.** A keyed task knows the time of its input only when every upstream task has reported in the attempt. Until then, its answers used the time up to which the restored checkpoint had read the splits. That time ignores held events.

**Fix.** Until then, the task uses its stage's restored time, which includes the held keys of earlier stages. The worker reports it too, because a joining worker starts from the reported lags.

**Tests.** `DataflowFallbackClockTest.reportsTheLagBehindARestoredHeldKeyBeforeAnyProgress` and `RandomSimulationTest.includesRestoredHeldKeysInTheLagWhileASourceFunctionHangs` fail without the fix.

**Rerun.** On three worker processes, a key was held, a source function hung and one worker was killed. Without the fix, 40 of 40 answers had too low a lag, the first 1,839 ms for an event of 10.7 s. With it none had, and the first said 10,893 ms.

**Cost.** A checkpoint of 0.2.0 does not say what its stages hold. If the job serves from one before every source task has reported, later stages answer with a `lag_ms` of decades until then, as in `held-key-unknown-lag`. Status and metrics omit that bound.
