# Bug 112: a backlog behind a slow source function counted as a hung task

**Found by** the chaos runs of [fleet-recovery](../fleet-recovery.md).

**Symptom.** In `kill-worker-under-backlog`, three or four more attempts followed each kill, each for "a task that has been hung". Keys waited for up to 6.6 s (limit 5 s).

**Cause.** A poll of 2,048 records at 2 ms each was one step of 4 s. The stall counted from its first record, and no barrier or rollback passed meanwhile.

**Fix.** A source task or a parallel decode whose calls return is not stalled. After 0.2 to 0.4 s, `RecordHandler.shouldEndPoll` asks the reader to end its poll, and parallel decodes get as few records.
If another connector's reader continues for 3 s, the rest of its poll is read again. The time is the supervisor's count, so no record reads the clock.
Dropping records after 0.4 s for every reader would have needed no new method, but each seek fetches the first partition again, which can starve the others.

**Cost.** Two volatile reads per source record, not measured.

**Test.** `DataflowSlowSourceTest`, `FetchQueueTest` and `JsonLinesSourceTest`.

**Rerun.** Four such faults (seed 270109, 4 cores of a busy machine): one attempt per kill, and waits of 2.7 (with a second kill), 2.2, 1.5 and 1.5 s.
