# Bug 256: a second restore during the replay of the first served the old state

Found by an independent tester (a model), with `second_restore_serves_stale_state.py`: keys answered 1,007 at once, after a saved count of 2,000.

**Cause.** The state machine keeps catch-up offsets only for a state that precedes the replaced one. After the first restore, the replaced state was itself old.

**Fix.** The leader passes the offsets that the replaced state still had to reach as the replaced offsets. The state machine is unchanged, so this works at feature level 1. A restore of the latest checkpoint still ends the wait, and so does one that reports that input as gone.

- **Cost.** None.
- **Test.** `RepeatedRestoreTest`.
