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

## The pause

`keyflow bench --profile smoke --workers 2 --scan-rate 2000 --fault deploy --repeat 3`, with all processes on four cores of a shared, overloaded machine and without
ahead-of-time caches. Each row is one run, and every answer was right.

| State | `refusal_ms` of the first, second and third deployment |
|---|---|
| 6 MB (`--parcels 3000`) | 257, 82, 117 |
| 367 MB (`--parcels 200000`) | 247, 120, 121 |

The pause does not follow the state. The first deployment of a process takes twice as long, presumably because its path is not compiled. With three workers and 4,000 scans a
second on the same cores, which were then saturated, it was 661, 290, 274 and 192 ms. That run still closed the old readers and exchanged the meters within the pause;
both now wait half a second, and the gain of that alone was not measured.

On a quiet machine, with the `dense` profile (5.5 GB) and ahead-of-time caches, the longest wait of a query in the first deployment of each of three clusters was 241, 284 and
182 ms at 7da9a2b3. It was 208, 500 and 164 ms at 852415c8, which lacks that delay and several changes of the replay. The rollback ended 95 to 129 ms after the attempt's commit.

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

Tests with real processes found two more. A table that had failed its first load counted as loaded, so such a job was deployed and then stopped all input. And a function that
blocked in every call was refused only after 95 s, because its task answered the check only after a whole batch.

A candidate that exhausted the heap in every call was refused, but in one run on an overloaded machine the running job had a recovery meanwhile, probably because of the full collections. The warm-up now ends at the first such error that it sees, but a second run still had the recovery.

Now a task makes no call after that error, and none after the live heap has grown by half of what was free: a job that leaked 4 MiB per call had stopped every worker.
One call that fills the heap still does. A child process would isolate it, but needs a second heap and a second copy of the tables within the worker's memory limit.
That test also showed that a job whose warm-up had stopped all workers was then deployed, because no worker was left to be unprepared.

One run of `DeploymentLeakIT` on an overloaded machine kept one class loader, but no graph and no task. Query threads then had the job's loader as their context loader all
the time, and a thread that one of them starts inherits it. That explains the result, but no heap dump confirms it. They now have it only inside a view.

## Backlogs and refused queries

A backlog of an added source, or of the running job, refused all keys for a second: the new tasks did not know how far the old ones had read, so only a small lag proved that the replay had ended.
The old source tasks now pass their positions on, an added source has no replay, and the lag no longer counts. Overdue timers that wait for the backlog (T1) still take that second, because the old job may have fired them.

A query could be refused instead of waiting for four reasons: the wait ended after 300 ms; the attempt began between the check and the read; a witness's refusal of the old lease
outlasted the wait, for the whole pipeline; and an `MGET` had keys on both sides of the switch.

## The first deployment of a process

It links about 45 lambdas inside the pause, and runs the takeover in the interpreter. The ahead-of-time cache did not help, because its training had no deployment. Now it ends with one.
Each row is one run of the smoke profile with two workers and 2,000 scans a second, on four cores of a shared machine. A cache without that step was not measured, so the times include the cache's other gains.

| | Classes that a worker loads in the first, second and third switch | `refusal_ms` |
|---|---|---|
| No cache | 46, 1, 0 | 269, 190, 114 |
| A cache whose training has a deployment | 1, 0, 0 | 186, 121, 138 |
