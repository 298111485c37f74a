# Bug 96: a fallback answered with less than a completed checkpoint had

**Found by** an independent tester (a model), on real processes.

**Symptom.** After the loss of both copies during a source outage, a key whose count of 50 was in a replicated checkpoint was answered without those events.

**Cause.** `CatchUpGate` opened once the replay had not advanced for a second. A split also counted as regained at any observed end, although a new partition leader can report a lower one.

**Fix.** The gate waits for the regain offsets without a timeout, and the stall reports are deleted from the protocol. A restore of the latest saved checkpoint drops those offsets, as the explicit way back. While queries wait, a blocked source record is retried every 0.5 s, not every 2 s. The simulation no longer excuses a stalled replay, and `keyflow check` reports an answer that lacks what was answered before a completed checkpoint started.

**Cost.** When both copies and the input are lost together, all queries are refused until the input returns. One unreadable partition suffices.

**Test.** `FallbackScenarioTest.refusesQueriesWhileTheInputOfTheDiscardedCheckpointIsOutOfReach` replaces a test that demanded the stale answer, with the same faults and limit. Also `DataflowCatchUpTest` and `MetadataStateMachineTest`.

**Rerun.** Refusals during the outage of 10 s, then the count 50.
An older script that demands an answer from a fallback while the function fails now gets refusals, as intended.
