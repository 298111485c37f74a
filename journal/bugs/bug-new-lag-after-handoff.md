# A joining worker understates the lag behind a held key

Open. Two of about 13,000 new seeds failed Q3 in the second stage, within 5 ms of a handoff's switch, while the first stage held a key.

| Seed | Before the handoff | Answer |
|---|---|---|
| 1,000,711,059 | The leader's wall clock jumped 17 hours ahead | `lag_ms` 450, for keys that had been held for 6 s |
| 728,517 | The joining worker's machine was frozen for 2.2 s | `lag_ms` 6,584, but one event from before that was missing |

Until its tasks hear from their inputs, a joining worker uses `HandoffPlan.read_up_to_millis`. The leader computes that from its own wall clock and the members' lags (`Participants`),
and the worker reads it as cluster time. That explains the first seed: with the clock ahead, only the checkpoint's positions count, which omit held keys. The second is not explained.
The likely fix is to pass each stage's time from the old owner with the barrier, so that no wall clock is involved.
