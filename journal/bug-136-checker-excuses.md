# Bug 136: the checkers excused the product (partly fixed)

Found by a review of the history.

| Excuse | State |
|---|---|
| `catch_up_stalled` lowered the floor on answers, and `keyflow check` had none | Removed with bug 96 |
| Stopped clocks were subtracted from `lag_ms` | Removed with bugs 109 and 138. A query that waited during a stop is checked as of its sending |
| A jump of any wall clock exempted every lag of over a second | Only a coordinator's jump or a paused machine does, and only until the key has had a small lag |
| M4 permits a fallback for a missing copy, a planned move, and a checkpoint that completes during the proposal | Unchanged; bug 110 is open |

Before the fixes, 22 of 25,000 seeds failed. At 42138f55, none of the seeds 0-3,999 failed; the old rate predicts 3.5. The 25,000 were not repeated.
