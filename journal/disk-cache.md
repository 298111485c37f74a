# The workers' disks as a cache

## The problem

A restart of all nodes read the whole state from the store: 12.3 s for 5.5 GB on a fleet, at the store's limit ([bug 111](bugs/bug-111-large-restart.md)). A task that outgrew its undo log needed the store although backups existed ([bug 110](bugs/bug-110-needless-fallback.md)).

## Checkpoint blocks

These options were compared by reasoning, not built side by side.

| Question | Chosen | Rejected |
|---|---|---|
| What identifies a block? | The name of its object in the store, which has the writer's random incarnation. The sender of a log part uses its writer's name | The checkpoint and the attempt: both repeat if the log and the store return to an old copy together, and a disk from the abandoned future would then give a wrong answer. The store's index: a request for each object |
| What is kept? | The worker's own blocks, as they are compressed for the upload | Whole objects: a log writer would hold the changes of 13 workers on `peyto`. A snapshot of its own: a second encoding and compression |
| How is it written? | Copied to a bounded queue. A copy that overflows it is discarded | In the upload's thread: a stalled disk would stop checkpoints |
| What is deleted? | Whatever the latest snapshot's manifest does not list, for two reads per worker and snapshot | Inferring that from the worker's own uploads: it needs no request, but must know which were aborted, and loses all after a rolling restart |
| Who gets a key group? | The worker whose disk had it at its last sweep | The previous assignment by name: it shrinks while nodes are stopped one by one, and names do not follow disks |
| Key groups that moved | Read from the store, until their next base: 10 snapshots under load | Downloading their blocks: that competes with checkpoints exactly when the store is slow |

The manifests still come from the store, in two to four small reads. The test of bug 111 had modelled a saturated store as 6 s for every request, so those alone kept it at 46 s. It now delays blocks by 18 s and manifests by 0.5 s.

## Where a restart's time goes

All figures are from 4 cores of a shared machine at a load average of 40 to 80, which also ran Kafka and the generator. They show proportions only. `dense` was not timed at full size, so neither the target of 5 s nor the cache's CPU cost is confirmed.

| Seconds after SIGKILL, one run each | 400,000 parcels, from a file store | 200,000 parcels, from the disks, with an ahead-of-time cache |
|---|---|---|
| The last JVM has started | 12.4 | 9.6 |
| A leader is elected | 27.4 | 23.1 |
| The attempt starts | 32.0 | 27.0 |
| All state is restored | 40.4 | 31.8, with 241 MB from the disks and none from the store |
| All keys are served | 43.3 | 33.4 |

So two thirds pass before there is a leader, while the workers only wait. **A worker now loads the snapshot on its disk in that time**, and afterwards applies only the later blocks.
It loads the previous snapshot if the latest completed under three seconds before the stop, and then discards about a tenth.

Three coordinators alone, with their cache, on the same cores:

| JVM options | Until the election, s | CPU seconds of one | Of these, compilers |
|---|---|---|---|
| The defaults | 5.8; 5.1; 6.2 | 5.5-7.4 | 3.5-4.7 |
| `-XX:-AOTReplayTraining` | 5.3; 5.0 | 5.2-5.7 | 2.6-3.1 |
| That and `-XX:-VerifySharedSpaces` | 5.0; 5.3 | 5.1-5.3 | 2.3-2.4 |
| The former and `-XX:TieredStopAtLevel=1` | 3.3; 3.3 | 3.3 | 1.1 |

Omitting the optimizing compiler is the largest gain on saturated cores. It was not adopted, because its cost for a leader of 1,000 workers is unknown. Each of these elections took about five terms.

## The restart of `dense`

At full size, the restart took 12.9 s with the cache and 10.3 s before it. A profile at a sixth of the size showed nothing unusual: the preload did nine tenths of the work, at 6 CPU-seconds for each GB, of which a third cleared new pages.
The guess was that four workers' 32 loading threads starve their compilers on 8 cores. So the preload now has a quarter of the threads.

323eed23 alternated with a later build that has this change, among others, on an idle machine of 32 cores with the caches of `keyflow train`. The third pair had a noisy host, and its first run is invalid.

| Seconds after SIGKILL | 323eed23 | With the change |
|---|---|---|
| A leader is elected | 3.2, 3.3, 6.7 | 3.7, 4.2, 6.7 |
| The attempt starts | 4.6, 4.2, 8.1 | 4.4, 4.8, 7.4 |
| All state is restored | 11.0, 11.1, 14.4 | 10.0, 10.3, 11.8 |
| `serving_seconds` | 13.8, 14.0, 17.6 | 12.7, 13.2, 14.4 |
| Recovery time | 26.8, 28.7, 57.5 | 29.4, 30.6, 48.2 |
| CPU-seconds of the loading threads | 42, 42, 51 | 35, 35, 36 |

Every pair served earlier, but the recovery time did not improve. All 4.2 GB came from the disks, without waiting for I/O.
**The workers' 8 cores are the limit:** until the restore ends, they spend 35 s on loading, about 25 s on compiling and 4 s on the JVMs' start, which is 8 s. No ordering of that work reaches 5 s.
It needs compiled code in the cache, which JDK 25 lacks, or a snapshot that is mapped instead of rebuilt. 985ad244 was not profiled, so why its restore took only 4.2 s is still unknown.

## Undo records

Beyond its memory limit, the log hands its oldest 256 KiB to a background writer, and keeps the checksum in memory. So the task never waits for a write. If half the limit is unwritten, the oldest barriers are dropped as before.
A rollback reads those files on the task's thread. A resumable rollback would avoid that, but the files are seconds old and normally in the page cache, and a task that a stalled disk blocks is evicted like any other.
With a spill, the 64 MiB need not fit every worker, so the limit is now at most half of the state capacity, divided among a stage's tasks.
