# Bug: an upgrade sent events to the other of two equal inputs

**Found by:** A developer (a model), by reading.

**Symptom:** Two inputs of a stage had the same source and type. After one was removed, or both were swapped, held and rejected events went to the other function.

**Cause:** An event did not record that its name and type fitted both inputs.

**Fix:** It records that now. If such an input is removed, replaced or added, the event stays held or rejected, with the cause.

**Cost and limits:** **A swap is still open** (`swapped-equal-inputs`). No rule over the stored event and the new job can fix it:

1. Job A sends a source's positive quantities to input 0 and the others to input 1. Job A′ has the inputs and their functions swapped. Both pass only the absolute quantity to the stage.
2. A holds +1 and A′ holds −1. Both store the same key, offset, payload 1 and input 0. Only the job's fingerprint differs, which is a hash.
3. Both are upgraded to A with its function fixed. A's event belongs to input 0, and that of A′ to input 1.

So a rule either misroutes one of them, or refuses both. Refusing breaks the promise that a fixed jar resolves held events, for every such stage and without any swap. Running the new filters on the event does not help, because the sign is gone. A fix needs more stored data: names for inputs in the API, or the upstream record in every event that travels to such a stage. Neither was built. Names would be an option that existing jars lack. The upstream record cannot be stored if it is a stage's output, which has no codec. Running the new filters would decide only the case in which no function changes the event after them, as in the test. None of these would help all events that are already stored.

The same holds for the removal of an equal input after 0.2.0, which stored neither the inputs' names nor their number: an event of the removed input 0 equals one of a stage that always had one input.

**Test:** `HeldEventInputTest`, with the swap as an expected failure.

**Since 0.3.0,** [indistinguishable-values](../indistinguishable-values.md) replaces what is open above.
