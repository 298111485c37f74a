# Bug: a corrupt replay blocked later replays for good

**Found by:** A tester (a model) reported the lead, and the test below reproduced it.

**Symptom:** A restore succeeded, and the replay remained pending.

**Cause:** No restore read the pending replays.

**Fix:** A damaged replay at the head of the queue counts as missing input, which `--skip-missing-input` passes.

**Cost and limits:** A restore reads the first pending replay. The skipped records are lost.

**Test:** `RestoredRecordsTest.restoreSkipsACorruptReplayOnlyAsMissingInput`. It was not run on real processes.
