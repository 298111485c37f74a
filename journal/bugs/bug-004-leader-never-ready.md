# Bug 4: A leader that never becomes ready is never replaced

Two independent testers (models) found it, with a disk that stalls at a term's first entry and with a damaged oldest segment. The leader sent heartbeats, and nothing was committed.

**Cause.** Only the timeout of a write made a leader step down, and an unready one accepts none. Ratis also opens a log with a gap after its snapshot, and applies nothing.

**Fix.** An unready leader steps down when it has applied nothing for two step-down timeouts, 1 s with fast disks. A long replay is progress, so it causes no election. `LogRecovery` treats the gap as corruption, so the member copies the log.
The monitor thread no longer takes Ratis' lock, which a stalled write of the term can hold.

**Cost.** An extra election if a healthy leader needs over 1 s for its first entry.

**Tests.** `RaftProgressTest.replacesALeaderThatNeverBecomesReady` and `LogRecoveryTest.copiesTheLogIfEntriesBeforeItsStartAreMissing` fail on 0.2.0. Both testers' cases pass.
