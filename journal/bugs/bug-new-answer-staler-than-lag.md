# Bug: the checker dated a held event differently in a later attempt

**Found by:** the random simulation with seed 4220499, as `answer-staler-than-lag`.

**Symptom:** At 7,345 ms, in attempt 3, stage `groups` answered with 23 events and `lag_ms` 3095. The check of Q3 required 24.

**Cause:** The checker. The missing event was written to a new split at 2,347 ms. Attempt 2 began to read that split at 4,610 ms, and the first stage held the event.
The lag pointed to 4,250 ms, which is right: a new partition counts from when the job starts to read it (docs/guarantees.md, as in 0.2.0).
`AttemptHistory` applied that rule only within one attempt, so attempt 3, which restored the held event, dated it at 2,347 ms.

**Fix:** An event below the restored offset, whose first-stage key was held when the attempt started, keeps its date from the previous attempt. All other events are checked as before. The product is unchanged.

**Test:** `HeldEventScenarioTest.reportsTheLagOfAHeldEventOfAnAddedSplitAfterARecovery` fails with the previous checker, with and without backups. The seed passes.

**Later.** A date is inherited only from an attempt that knew the split, so that no event is exempt from the check. That lost the date at a stop, because a stopped job's attempt has no splits.
Seed 5028456 showed it: a held event of a split that was added at 3,947 ms counted from 3,138 ms. The checker now skips such attempts, and the seed is a test.
