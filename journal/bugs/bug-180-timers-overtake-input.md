# Processing-time timers fired before the events that deleted them

An independent tester (a model) found it with `overload_fires_deleted_timers.py`. Without any fault, 16 partitions got five times the job's capacity,
and timeouts fired although Kafka had acknowledged their deletions 3.8 s before the deadlines. The documented `timer-overtakes-event` had the same effect after 30 s of an outage of Kafka, and at once behind a held key.

## Cause

Timers stopped waiting for a split that had not advanced for 30 s. A reader delivers one partition's part of a response after another, so a partition that waited for its turn looked like an unreachable one.
So did all partitions while the input was paused for memory or for held events. A held key delayed later stages' timers only if it failed during a catch-up, and a stage whose own timers were paused delayed nothing.

## Fix

- `source.max-timer-delay` has no default, so timers wait for any split. Status names the wait.
- If it is set, a split's stall excludes the time in which its task reads another split's backlog, or waits for the job for any reason.
- Each held key limits the time that its stage forwards (`HeldKeyLimits`), as a pending call already did. The limit is derived from the stored header and first event, so it survives a handoff without a change of the format. A held source record limits its split's time.
- `TimerGate` always stays before the stage's own due timers. It no longer freezes the forwarded time while anything is blocked: without a timeout, a stage that always has some due event-time timer would never have advanced it. It now releases each input time when the timers up to that input's watermark have fired.

A recovery used the barriers' source time to tell that input had passed all stages, so with `source.serve-while-behind: false` it would now have waited for a held key. Later stages count only the barrier's own delay.
A first version also required the replay marker there, and an independent tester (a model) showed with `held_key_blocks_recovery.py` that this never arrives behind a timer that waits for a held key. It now requires that all splits are confirmed (`DataflowCatchUpTest.doesNotWaitForATimerBehindAHeldEvent`).

## Cost, and what remains

An unreachable partition or an unresolved held event now stops the processing-time timers of the stages after it, as it already stopped their event time. Setting `source.max-timer-delay: 30s` restores a limit.

| Timers still do not wait | Reason |
|---|---|
| For the last second of input of a job that keeps up | Every timer would be late by the resolution of the lag |
| Over 30 s for a custom reader that delivers records, but reports neither a lag nor an end | Such a reader may never confirm a time, so its timers would never fire |
| On a worker whose state is full (`full-worker-fires-timers`) | Its input waits for the state that these timers remove. Whether an event deletes one of them is in the input that does not fit |

## Tests

`DataflowTimerRecoveryTest.neitherFiresATimerNorExpiresAKeyBeforeAnEventThatWasInTime` and `awaitsAnEventBehindAFullWorkerForLongerThanTheMaximumDelay`, `SplitStallsTest` and `TimerGateTest`.
`TimeChecker` no longer exempts the timers of held keys, nor deleting events that are held at their source. The simulation's seeds that set 30 s now use the default. The script passes.
