# `lag_ms` was too low in three known cases

## After a handoff to a joining worker

Two of about 13,000 new seeds failed Q3 in the second stage, within 5 ms of a handoff's switch, while the first stage held a key.

| Seed | Before the handoff | Answer |
|---|---|---|
| 1,000,711,059 | The leader's wall clock jumped 17 hours ahead | `lag_ms` 450, for keys that had been held for 6 s |
| 728,517 | The joining worker's machine was frozen for 2.2 s | `lag_ms` 6,584, but one event from before that was missing |

**Cause.** Until its tasks hear from their inputs, a joining worker used `HandoffPlan.read_up_to_millis`. The leader computes that from its own wall clock and from the members' last reports, whose age it can only guess.

**Fix.** Each sender adds its own lag to its promotion. The receiver subtracts it from the moment at which it reported that it was prepared, which precedes the barrier (H5). No wall clock and no transit time is involved.
For those few milliseconds, the lag is too high by the time since that moment.

**Test.** `RandomSimulationTest.includesAnEarlierStagesHeldKeysInTheLagAtAHandoff`.

## Held source records

**Cause.** A split's time followed its offset, which passes a record that `source.max-held-size` holds.

**Fix.** `HeldRecordTimes` keeps the split's time from before each held record, and the position stores the first.

**Cost.** The record's key is unknown, so all keys have its lag. While one is held, a recovery answers no key early.

**What remains.** With `source.serve-while-behind: false`, the lag still omits such records and unassigned splits, and `AnswerChecker` exempts them only there. That setting makes a recovery wait for a small lag,
so including them kept the job from serving until an operator acted (seed 4,000,000,026). A recovery would need a second time in each progress.

**Test.** `DataflowSourceFailureTest.includesAHeldRecordInTheLagAlsoAfterARecovery`.

## Files and partitions that no worker reads

**Fix.** One task of every unbounded source lists its splits, as those with event time or a TTL did. While a listing has a split that is neither assigned nor a copy, the task's time stays at the last listing without it.
Waiting for every listing, as watermarks do, would have put the duration of a listing of many files into every answer.

**Cost.** Two listings a second for a source that had none.

**Test.** `DataflowPositionTest.includesASplitThatNoWorkerReadsInTheLag`.

## Not changed

A split that the job has never caught up with has only its records' timestamps, and a file that was waiting before its source's task started counts from that start. The cause of a total lag of 0 in one status of Nexmark q5 was not found.
