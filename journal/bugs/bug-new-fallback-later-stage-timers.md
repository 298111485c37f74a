# Bug: a fallback changes the processing-time timeouts of a later stage

**Found by:** an independent tester (a model), as `fallback-later-stage-timers`.

**Symptom:** Stage 1 has 50 keys with events in all partitions, and stage 2 has timeouts with margins of at least 2 s. After a fallback or a restart of all nodes, orders that were paid in time had timed out, cancelled ones were paid, and sessions had merged or split.

| Keys whose answer changed, in four recoveries | Before the replay under recorded clocks (dc4f59cb) | With it (aba32bb0) |
|---|---|---|
| Orders and sessions, one stage | 1,310 of 6,482 | 0 of 6,661 |
| Orders and sessions, two stages | 1,309 of 6,479 | 1,328 of 6,663 |
| Counters with a TTL, one and two stages | 118 of 3,774 | 0 of 3,898 |

The TTL check accepts an absent key, and no run was made without a fault.

**Cause:** A key's output must not go back in time, so `ReplayClock.getOutputRange` gives it the greatest barrier of that key so far. Once the replay has read one split ahead, the output of the other splits' events is dated too late.

**Fix:** A stage before one with a TTL or processing time defers every key, and applies its events in the order of their barriers. So does a stage with short timers: there, an event with a long timer had overtaken the others. Such keys are released at half of the size limit, and are then deferred again only for the earlier reasons, so that a job that is partitioned by key stays exact beyond it. The review found that one step of large events could pass both half of the limit and the limit, which ended all deferring (9 of 30 seeds at 256 KiB). The limit now counts only once the released keys have been applied.

| Option | Result |
|---|---|
| Give overtaken output the present time (aae6dd21) | Repaired only a timer that is both registered and deleted in the replay |
| Read all splits barrier by barrier | Not built. The tasks of a stage also overtake each other, so a third stage would stay wrong, and a new barrier would wait behind an unavailable split |
| Date output by its own event | Not built. A later stage would reorder one key's output, such as a running count |
| Defer every key | Chosen. It blocks no channel, and checkpoints contain the deferred events |

**Cost:** Each replayed event of such a stage is stored and read once more, and each key's first call runs twice. `SnapshotTimes` has two more fields. Outside a fallback, reading the processing time sets a flag. Beyond the limits the bug remains, as part of `fallback-unknown-times`.

**Test:** `DataflowFallbackLaterStageTimerTest`, and `DataflowFallbackOrderTest` with random runs of up to three stages.

**On real processes:** 1,000 keys in random partitions had timeouts, a TTL and windows at each of three depths. The loss of two of three workers changed 2,657 of 9,000 answers before the fix. With it, none changed in two such losses and one restart of all nodes.
