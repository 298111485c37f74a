# After a recovery, answers lacked results that had been shown

Known from the simulation, and shown on real processes by an independent tester, a model (`async_results_missing_after_recovery.py`, `early_answer_lacks_timeout.py`).

## Results of asynchronous calls

**Cause.** The catch-up marker passed a `mapAsync` stage at once, so later stages were served a second later, also after a fallback (R2).

**Fix.** Progress says whether calls for the input before that marker are pending (`RepeatedCalls`), and the stages behind them refuse reads meanwhile. A handoff continues the wait.
After a fallback that repeats input it has no limit. Otherwise it ends after 5 s: the restored checkpoint had those calls pending too, and a service that is down must not stop the reads for good.
Delaying the marker itself would have kept all stages from answering, and new input paused, for as long as one call takes.

**Cost.** Later stages answer after the slowest repeated call instead of after 1 s.

**Tests.** `DataflowAsyncCallTest.awaitsTheRepeatedCallsInTheLaterStageAlsoAcrossAHandoff`. `AnswerChecker` now requires those results, until that limit.

## Event-time timeouts: partly fixed

**Cause.** Each task admits a watermark that leaves out idle splits by itself, about a second after its arrival. A replay ended at the new owner's own earlier watermark, which can be behind the lost owner's.

**Fix.** A task that had taken its input late (`InputDelay`) also waits for the timers up to the watermark at its replay marker, for up to 3 s.

**What remains.** A new owner that was only slightly behind, or whose process was paused, does not know it. Waiting in every recovery would be exact, but unassigned splits always count as idle,
so each recovery of a job with event-time timers would take about 200 ms longer, beyond the limit of `UnchangedKeyScenarioTest`. `RollbackChecker` therefore still compares timers only within one owner.

**Tests.** `DataflowShownTimeoutTest`, with an expected failure for the rest.

## Held events: not changed

An event that an earlier attempt applied can fail in the replay. A later stage then lacks its result until it is resolved, as it does for any held event, and its `lag_ms` includes it.
Refusing that stage's changed keys instead would let one failing key stop their reads without a limit.

## The wait exceeds two limits (bug 263, open)

An independent tester (a model) showed with `deployment_waits_for_calls.py` that calls of 3 s make later stages' keys wait 3.2 s at a deployment and 3.1 s after a kill. 0.3.0 took 1.1 and 1.2 s, and could lack results meanwhile.
The fix stays, because waiting is better than a wrong answer. A deployment may not need the wait, if the replaced job can have shown no result after its last barrier. That has not been checked.
