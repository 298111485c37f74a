# A checkpoint expired keys that their owner still had

Seed 712,896, one of 3,000 new ones, failed T3: a key returned after its saved expiry.

After a rollback, each task expires again what its own earlier barriers had expired. Two tasks had seen a barrier that the others had skipped, so they regained a source time
that was 217 ms greater. A checkpoint stores the greatest time of a stage, so it declared keys of the other tasks expired that these still served.

| Option | Result |
|---|---|
| Keep the regained time out of the checkpoint | A key that is absent live returns in a handoff, and a saved read of it is taken back |
| Record every task's own limit in every checkpoint | Exact, but adds a set of key groups to each acknowledgement |
| **Record it while the task's source time is below the restored job time** | No task can regain more than that, so the times are equal afterwards. It costs one or two barriers after an epoch's start |

A worker whose state is full also advances its own source time. The other workers' keys expire by that time at the next restore or handoff, as they would once they were full themselves.
