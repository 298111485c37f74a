# Bug 102: a promoted holder copied unbounded output to its heap

**Found by** the audit in audit-recovery.md.

**Symptom.** By reading: a holder that is promoted for many owners during a store outage can run out of heap.

**Cause.** Backups keep output off-heap, but an owner keeps it on the heap.

**Fix.** Above five twelfths of the heap, the holder reports the copy as missing, and the job falls back to its durable checkpoint.

**Cost.** That fallback waits for the store.

**Test.** `DataflowBackupTest.fallsBackIfTheAdoptedOutputDoesNotFitOnTheHeap`. It was not run on real processes.
