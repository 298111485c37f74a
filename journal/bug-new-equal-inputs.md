# Bug: an upgrade sent events to the other of two equal inputs

**Found by:** A developer (a model), by reading.

**Symptom:** Two inputs of a stage had the same source and type. After one was removed, or both were swapped, held and rejected events went to the other function.

**Cause:** An event did not record that its name and type fitted both inputs.

**Fix:** It records that now. If such an input is removed, replaced or added, the event stays held or rejected, with the cause.

**Cost and limits:** **A swap is still open** (`swapped-equal-inputs`). Such inputs differ only in lambdas, which have no stable identity, so a swap cannot be told from a fix of those functions. Refusing after every change of the jar would keep a fixed jar from resolving held events. Running the filters on the event fails as soon as a `map` follows them. A fix needs names for inputs in the API.

**Test:** `HeldEventInputTest`, with the swap as an expected failure.
