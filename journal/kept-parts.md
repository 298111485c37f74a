# Keeping the parts of an aborted entry

## Problem

[200 workers](fleet-0.3.0.md) saved no checkpoint for 221 s after a backfill. Ten entries were aborted in a row: four by handoffs, three by one late worker and three by machine losses.
Each abort discarded all that was written, so the next entry was larger, up to 4.1 GB. An entry that takes longer than the time between two such events never completes.

## Options

| Cause | Option | Assessment |
|---|---|---|
| Handoff | It waits for an upload that progresses | The drain of a degraded machine would wait for that machine's own upload, and after 60 s become an eviction |
| | Its barrier is only replicated, and passes the upload | **Chosen.** A recovery already changed owners during an upload, so the workers needed no change. The handoff ends one upload later |
| Late worker | A timeout of three times the entry's writing time | Written first, and removed: once parts are kept, an abort costs little |
| | No replacement of a worker that writes its own large part | **Chosen.** It would write that part again on any route, while the S3 client repeats only the stalled request |
| Loss | Backpressure bounds an entry | An outage of the store would make answers stale (D3) |
| | The promoted backup writes the lost part of the same entry | It has the deltas only up to a memory limit, which is exceeded in exactly the large entries |
| | The survivors finish, and the next entry builds on their blocks | **Chosen**, for every kind of abort. A kept object looks like one of an earlier entry, so no reader changed |

The barrier names the kept key groups. They are whole shares of workers, not the key groups that have a block: a sparse set would add kilobytes to the barrier of every channel.

Output is written again. Keeping it would need its order across the objects of several entries and owners, and the output quota bounds it anyway.

## What remains

Only the leader's memory has the kept parts, so a new leader starts again from the durable checkpoint. So do a deployment and a fallback.
Without a checkpoint log, a loss still discards the whole snapshot.
