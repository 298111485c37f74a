# Bug: a simulated checkpoint lowers a key group's protection

**Found by:** the random simulation with the new seed 4213902, as `checkpoint-lowers-protection`. It is open, and was not tried on real processes.

**Symptom:** At 8,917 ms, checkpoint 75 lowers the protection of key group 2 from `MACHINE` to `NONE`, with the same owner. That violates invariant M7.

**Cause:** Unknown. No fix was tried.

**Test:** `RandomSimulationTest.lowersNoProtectionWithACheckpoint` is an expected failure.
