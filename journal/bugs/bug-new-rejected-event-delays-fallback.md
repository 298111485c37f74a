# Bug new: a fallback repeated the retries of a rejected event

**Found by** a tester (a model), on real processes, in two of two runs. It was a regression of the wait for a later stage's timers.

**Symptom.** With `rejectAfterRetries(5)` before a stage with event-time timers, one failing event made a fallback refuse all keys for 7.9 s (limit 5 s).

**Cause.** The replay repeated all retry delays, and the later stage waited for the held event.

**Fix.** Each checkpoint has hashes of the IDs of the items that were rejected after retries since the previous one. The replay rejects those at their first failure.
Skipping the delays whenever the stage had held some key was discarded: a short outage during the replay would then reject events that clients had already seen applied.

**Cost.** Up to 1 KB for each stage and barrier in the history.

**Still open** as `many-rejections-delay-fallback`: beyond 256 such rejections in one barrier, the others are retried again. More hashes would displace the barriers from the history's 256 KiB.
So is an item whose barrier the history has omitted, or whose payload or timestamp differs in the replay.

**Test.** `DataflowFallbackHeldKeyTest.doesNotRepeatTheRetriesOfARejectedEvent` and `retriesAnEventThatFailsOnlyInTheReplay`.

**Rerun.** On real processes, keys were answered after 0.4 s and 0.3 s.
