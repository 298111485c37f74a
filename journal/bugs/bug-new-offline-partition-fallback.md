# Bug new: An offline partition did not prevent an early fallback (`offline-partition-fallback`)

**Found by** a developer (a model), by reading, and shown in the simulation. It was the remainder of [an earlier fix](bug-new-early-fallback-without-source.md).

**Symptom.** A partition went offline, and its reader paused together with its backup before it reported that. The leader fell back after 3.2 s instead of 10 s, and keys were refused until the partition returned.

**Cause.** `PauseTimeouts` took any successful listing as evidence that the input could be replayed.

**Fix.** A Kafka listing already asks each partition's leader for an offset. `SplitEnumerator.hasUnavailableSplit` now reports a missing reply, and such a listing is no evidence. Neither is one in which a split with unsaved progress is missing, or a rename is pending.

**Cost.** The paused workers' keys then wait for up to 10 s, as in 0.2.0. A custom connector that lists offline splits must implement the method to get that wait.

**Tests.** `PausedWorkerScenarioTest.waitsForPausedCopiesThatIncludeTheReaderOfAnOfflinePartition`, an expected failure before, and `BrokerFaultTest` for the Kafka listing. `...TheReaderOfADeletedSplit` fails without the check for missing splits.

**On real processes.** The partition's only broker was stopped 1 s before a pause of 6 s. There was no rollback, but neither was there without the fix, so only the simulation shows the bug.
