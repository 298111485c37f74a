# Bug 136: the checkers excused the product

Found by a review of the history.

| Excuse | State |
|---|---|
| `catch_up_stalled` lowered the floor on answers, and `keyflow check` had none | Removed with bug 96 |
| Stopped clocks were subtracted from `lag_ms` | Removed with bugs 109 and 138. A query that waited during a stop is checked as of its sending |
| A jump of any wall clock exempted every lag of over a second | Only a coordinator's jump does, and only until the key has had a small lag |
| Every checkpoint that completed while no worker ran lowered the floor on answers | Only a restore of the latest saved state does (`AnswerCheckerTest`). The random simulation restores no older state |
| M4 permitted a fallback for a planned move, and for a checkpoint that completes during the proposal | Removed, the second with [bug 110](bug-110-needless-fallback.md) |
| M4 permitted a fallback for a missing copy | It now requires that fallback. A copy may be missing only if a test has destroyed it |
| M4 permitted any fallback if the replicated checkpoint was also the durable one | Each owner must hold its key groups of that checkpoint |

Before the fixes, 22 of 25,000 seeds failed. At 42138f55, none of the seeds 0-3,999 failed; the old rate predicts 3.5. The 25,000 were not repeated.
With the exact floor, and without an excuse for paused machines, the seeds 0-1,999 and 700,000-702,999 passed with no change to the product.
