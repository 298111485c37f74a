# Bug: tens of thousands of files caused elections and a large log

**Found by** a developer (a model), on real processes, after [raising the limit of files](bug-new-file-count-limit.md).

**Symptom.** While 32,000 files were first read on 4 busy cores, the leader stepped down four times. After 65 s, its log had 61 MiB and grew by 2 MiB a second.

**Cause.** Entries with all positions have several MiB, but each write had 500 ms to commit. Ratis takes snapshots and purges by the number of entries.

**Fix.** The timeout grows by 500 ms for each whole MiB of the largest recent command. A member also requests a snapshot after 32 MiB of commands, and every snapshot purges the log.

**Cost.** With such entries, a leader whose disk stalls is replaced that much later: after 3 s at 5 MiB. A lagging follower needs a snapshot sooner.

**Test.** `LargeCommandTest`. With the fix reverted, both of its tests fail: the log is not purged, and the slow write does not commit.

**Rerun.** In one run of 125 s, there was no election, the counts were exact, and the log and its snapshots had at most 48 MiB.
