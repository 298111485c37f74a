# Bug: a simulated answer is staler than its lag

**Found by:** the random simulation with the new seed 4220499, as `answer-staler-than-lag`. It is open, and was not tried on real processes.

**Symptom:** At 7,345 ms, in attempt 3, stage `groups` answers with 23 events and `lag_ms` 3095. Invariant Q3 requires 24.

**Cause:** Unknown. No fix was tried.

**Test:** `RandomSimulationTest.givesNoAnswerThatIsStalerThanItsLag` is an expected failure.
