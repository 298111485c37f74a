# Bug: four open limits of restores and takeovers

**Found by:** Testers (models), by reading. The last was also seen in a random run on real processes.

**Symptom:** (1) A timed-out write that lands late, followed by a lost log, lists a deleted record again. (2) A corrupt owner record of a successor with the same cluster ID does not fence its predecessor. (3) A restore that skips input does not keep a rejected event that a timer emitted. (4) Nor does it keep a record whose replay was applied before a lost log.

**Cause:** (1) Only the log tells which catalog committed. (2) A corrupt record cannot be told from the cluster's own. (3) Without an origin, it is unknown whether the timer fires again. (4) A new cluster copies only the replays that its state lacks.

**Fix:** None. Trusting any catalog would lose records; refusing a corrupt record would stop a healthy owner; keeping the timer's event could count it twice. A fix of (4) was not attempted.

**Cost and limits:** None.

**Test:** The four `@ExpectedFailure` tests of `RestoredRecordsTest`.
