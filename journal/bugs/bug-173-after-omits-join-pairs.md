# Behind a join, `after` and `lag_ms` omitted pairs

Found by an independent tester, a model (`after_omits_join_pairs.py`): a read after a record with 1,000 partners got 32 pairs for 21 s, with a `lag_ms` under 500.

**Cause.** A join emits 32 pairs in the event's call, and the rest in step timers. A task held back its offsets and its time only for held events. The steps also waited for the stage's first watermark.

**Fix.**

- Steps, and the markers of rejected timers, are due without a watermark.
- `UnfinishedWork` forwards a time and offsets only once every timer that was due with them has fired, and no step is held. It keeps one waiting pair of values until that is finished, so a task that always has due timers still advances.
  It is applied after the exceptions for held events, because a released event can start steps too. Applied to the input, it would have missed those.
- A checkpoint records the finished time (`SnapshotTimes.finished_read_up_to_millis`), for the lag of later stages before their first progress.
- A step's pairs name no record, so `after` also passed them in a following `mapAsync` stage, or when a later stage held them. They now have `STEP_OFFSET`, and such a stage's offsets wait for them.

Watermarks, timers and TTL of later stages wait for due timers through their own limits, which are in other units (`StageClocks`, `TimerGate`).

**Cost.** A later stage's `lag_ms` includes a backlog of timers. While a step, or a pair from one, is held, `after` waits for every later record and not only for that one.
Storing the record's origin with each scan would change the format of the state.

**Test.** `DataflowJoinStepTest`.
