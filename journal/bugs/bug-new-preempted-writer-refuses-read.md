# Bug: a healthy owner refused a read while its writer was preempted

**Found by:** the recorder's checker, with seed 90114.

**Symptom:** One query got `-TRYAGAIN The key's owner is recovering or has no lease` between two answers of the same worker. The lease had not lapsed, and the drain of that run began only 138 ms later.

**Cause:** `ReadSection` gave up after 20,000 attempts, which take a few milliseconds on a free core. A writer that is preempted inside its write section can wait longer for its own core. The record does not prove that this caused its refusal, but it rules out the lease and the handoff, and the cause reproduces.

**Fix:** The read goes on for 500 ms after those attempts, the default of `query.max-queue-delay`. The view watchdog already moves the event loop away from a read that stalls.

**Cost:** Such a read uses its core until the writer continues. A read without a conflict does no more work. A writer that stalls for over 500 ms still causes a refusal.

**Test:** `KeyReaderTest.readWaitsForAWriterThatIsPreemptedInItsWriteSection` failed without the fix, after 37 ms. On real processes, one parcel got scans and reads for 60 s while its task ran at nice 7 on a core with busy loops: 16 of 710,074 reads were refused before, and none of 769,679 after. Three runs at the normal priority had no refusal.

## The late pushes of the same record

The checker also flagged 99 Java pushes. Neither group is a fault of subscriptions.

- 98 were up to 3.7 s late in the first seconds of a new client, on saturated cores where plain RESP reads took up to 3.4 s. That client's first queries took as long. This is bug 112.
- The one of 7.7 s was a held key. It had a value for one read, and was held again for all reads around it. The subscriber had been told that the key was held, which was true again before its next push.
