# Changing the job on a running worker

**Problem.** A worker had one job for the life of its process: one fingerprint, fixed tasks, stage and sink indexes in its backups and its unpublished output, and view
indexes in its queries. A release therefore restarted every process and read all state from the store, which took 15 to 44 s.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Tasks | Swap the function inside the running tasks; start new tasks that take over the stores | New tasks. They open their readers, load their tables and warm up while the old ones run, and added or removed stages need no special case. The cost is that the replay buffer is lost, so the input since the barrier is fetched again |
| Stages in backups | Names in every message; indexes within an attempt | Indexes, because an attempt has one job. Only `SessionStart` names the job, and the holder maps its copies once. An owner's session can arrive before the holder's own plan, so the holder knows the prepared job too |
| An added stage | The worker infers it from the jobs that it has seen; the plan says so | The plan. A worker that has missed an attempt would otherwise take a lost key group for an empty one |
| Unpublished output | Save it before the switch; label it by sink name | By name. Saving would put the store into the pause |
| Views | Fail the waiting queries; keep an index for each name | An index for each name that the process has seen, and one more for "the default view". The reader refuses an index that was resolved for a deposed job |
| Warm-up channels | A second epoch in the worker's exchange; a local exchange | Local. Any recovery ends all epochs of the worker's exchange, and its batches carry the table requirements of the running job |
| Context class loader | One loader that delegates to the present job; set it around each step | Around each step. The JVM records the initiating loader of `Class.forName`, so a delegating one would return the first job's class for ever |
| Early answers (R4) | Answer keys that the old job had not changed since the barrier; wait | Wait. The new job can change any key when it reads that input again, so the old job's lag says nothing about it |

## What fails a warm-up

The state is empty and the input can have bad records, so a single exception proves nothing. The first rule counted the records behind a failed one, because a failed
record blocks its split. The simulation then refused a correct job whose first record was bad. Now the warm-up rejects a failing record at once, and counts only failures.
A copy of some real key groups would also test conversions and jobs that need earlier events, but costs time in proportion to the largest key group. It is not built.

## What the simulation found

- A call that hung in a stage passed the warm-up: the check looked for the exception's class in a cause that has only its message.
- The new task did not know the watermark that the old one had reached after the barrier, so it answered before it had fired those timers again (9 of the first 100 seeds).
- A stage that was added and removed before any checkpoint was saved stayed in the plan's added stages, and stopped the holder of a backup.
- A stage that was removed and added again got deltas on top of its former blocks. The manifests now drop the blocks of an earlier generation.
- A worker that stopped during the takeover freed neither task's store.
