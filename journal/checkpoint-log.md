# The checkpoint log

## Problem

In 0.2.1 the store had a checkpoint every 10 s. A fallback replayed up to 13 s of input, exactly-once output waited as long, and a restore without the Raft log could repeat output.
Setting `checkpoint.interval` to 1 s was no solution: 1,000 workers would write 1,000 objects a second, and a manifest of several megabytes.

## Decision

**An entry is an ordinary durable checkpoint.** It has the same pending ID, manifest and Raft command, and only deltas and output as its blocks. So fallbacks, savepoints, `inspect`, the publisher,
rejected records and the deletion of objects needed no second kind of saved state. The snapshot became the special case: it is taken at an entry's barrier, uploads in the background, and only replaces blocks.

| Question | Chosen | Rejected |
|---|---|---|
| Manifest | Lists the entry's objects and names its parent. One function resolves the chain for every reader | A whole manifest per entry: megabytes a second at 1,000 workers |
| Objects | Up to 15 writers each merge their senders' parts into one object with one index | Concatenated parts: 1,000 objects in each manifest, and 2,000 reads per entry in a restore. A streamed merge with credit: a second flow control protocol |
| A late writer | The leader aborts the entry. The next one has its changes too, and another writer | Senders that retry with another writer: the leader would have to select among objects that contain the same part |
| Snapshot | Beside the log | A blocking durable checkpoint between entries: output stalled for its 3 s of upload |
| Promotion and handoff | A copy keeps the deltas that are not saved yet, and its new owner continues the chain | New bases: the first entry after a loss would have the whole state of the lost machine |
| A slow store | One entry at a time. Key groups track their changes since the last saved barrier anyway, so merging needs no queue | A queue of entries, which grows with the outage |

A part above 8 MiB bypasses the writers. It then is worth its own request, and a writer's memory stays bounded. Entries with such parts can exceed the 32 writes a second.

## What failed

- The leader first logged the acknowledgements of writers only. `keyflow check` needs each worker's.
- Workers first reported unsaved output at once, so that an idle job resumes its log. Those reports changed the timing of a restart. Now they are sent only while the log pauses.
- A snapshot's barrier waits for the workers to serialize their key groups, which delayed the entry at that barrier and its output. Now an entry precedes it.
- Split discovery and the reset of the restart delay both followed each durable checkpoint. Ten times as many listings are a cost for the source, and a job that fails after a few seconds would have restarted without backoff. Both follow snapshots now.
- A sink that needed over a second per transaction fell behind without bound. Now entries are spaced by its measured time. One transaction for several entries would have changed what a sink's checkpoint ID means.

## Cost

[Performance](../docs/performance.md#steady-state) compares recoveries and CPU time with 0.2.1. After the loss of two machines, the restore ended after 1.3 to 2.2 s, against 1.3 to 1.5 s in 0.2.1.
It now dominates: it applies up to 13 s of entries to the snapshot, which is cheaper than replaying that input, but not free.

The table has one run each of commit 3522363f on `dense`, with `checkpoint.save-interval` at 1 s and at 10 s. A cluster with a file store and one with MinIO ran at the same time, on 16 cores each and one disk.

| | Log | No log |
|---|---|---|
| Workers' cores: file store, MinIO | 4.36, 4.79 | 4.11, 4.37 |
| Coordinators' cores | 0.81, 0.91 | 0.71, 0.72 |
| Output p50, s | 0.75, 0.90 | 7.8, 8.5 |
| Output p99, s | 4.2, 5.2 | 12.9, 13.4 |
| Written to MinIO, MB/s | 88 | 57 |
| PUT, per second | 4.7 | 0.1 |
| Requests of multipart uploads, per second | 8.6 | 7.7 |
| DELETE, per second | 1.7 | 0.1 |
| GET and HEAD, per second | 14.2 | 2.7 |
| LIST, per second | 4.5 | 1.5 |

Both clusters with the log stalled for 3 to 5 s. The shared disk is the likely cause, since p99 was 1.14 s with the file store alone, and 1.47 and 1.49 s with MinIO alone (commit 3c830ad7), but that was not verified.
Neither S3 itself nor more than four real workers were measured. The bound on writes at 1,000 workers is from the simulation.

## Against 0.2.1

Three alternating runs of 0.2.1 and of commit 1598fd21 on 32 otherwise idle AMD EPYC cores, after `keyflow train`, with `--duration 15s --fault lose-machine,lose-machine,lose-two-machines`.

| | 0.2.1 | With the log | Target |
|---|---|---|---|
| Recovery from one machine's loss, s | 0.44 (0.41-0.57) | 0.46 (0.35-0.53) | 0.41: **missed** by both |
| Recovery from the loss of two, s | 3.88 (3.85-4.45) | 2.18 (1.71-2.65) | 2.2: **missed**, since three further losses in one cluster took 1.92, 2.82 and 2.97 |
| Cores of all workers | 4.09 (4.04-4.17) | 4.64 (4.37-4.70) | |
| Cores of all coordinators | 0.66 (0.62-0.66) | 0.89 (0.83-0.94) | |
| Query p99, ms | 2.26 (2.19-2.27) | 2.91 (2.56-4.19) | |
| Scan to queryable, p99, ms | 26.6 (26.0-28.2) | 29.6 (26.1-31.2) | |
