# Segments on disks and in the store

[state-on-disk](state-on-disk.md) puts a segment in the store before any stub refers to it. This entry covers the other half: files, reads, and when an object may be deleted.
The options below were compared by reasoning and by counts, unless a figure says that it was measured.

## The disk

`Disk` has blocking calls and two executors, so that a write or a listing never queues before a cold query's read.

- **No fsync and no rename.** The store has every byte, and each record has a checksum over its address. A segment's bytes never change, so a file is written in place, and a torn one is a miss.
- **No cache of open files.** A worker has tens of thousands of files. Opening one for each read needs no limit and no eviction, and costs microseconds against a budget of 5 ms.
- **A damaged file is not deleted**, only replaced: its other records may be the last intact copy.
- In the simulation, a stall delays whole tasks of the disk's executors. Suspending each caller nests the event loop, and nested callers can resume only in reverse order.

## Reads

A read that the disk has not answered in 25 ms also goes to the store, and the first verified result counts. One timer serves all reads, because a timer for each would wake another thread for every cold key.
Failing over to the store only on an error was rejected, since a stalled disk returns none. Giving up the disk after the timeout was rejected too, since a slow disk must still answer while the store is down.

## Which segments a checkpoint needs

| Option | Why not |
|---|---|
| Derive them from the blocks | The leader would have to rebuild every key group |
| List them in snapshots only, and keep all that are younger | Enough for retention. But a savepoint or a restore of a log entry would get a superset with pending segments, and could not tell one that was never written from one that is lost |
| A list beside each block | Every changed key group would repeat its list in every entry |
| **Each worker lists its segments at each saved barrier** | Chosen. An entry stores only its difference from its parent. At 160,000 segments the acknowledgements have about 2 MB a second in total, and a snapshot's manifest as much, in a section that workers do not read |

The simulation rebuilds every durable checkpoint, and fails if a stub's segment is not listed or not readable.

## Retention

All future state descends from a retained checkpoint. So it can refer only to listed segments, to those pending at the latest barrier, and to later ones.

The first design recognized the later ones by the checkpoint ID in their name. A task that joins in a handoff and stamps an old ID would then lose a segment, silently.
Now a segment that no manifest has listed is deleted only after a checkpoint that *started after the leader saw the object* is durable and does not have it pending.
That rule alone trusts the leader's view of the last allocated ID, which a deposed leader may have outdated, so the rule on names stays as well.

Keeping each retained manifest's list would cost megabytes for each of the thousands that a sink's outage retains. The finder keeps the first and last listing checkpoint of each segment instead.

**Generations.** With names made only of the segment's ID, a restore without the log would need no copy. But restoring an old savepoint would then write names that a sweep, perhaps of a deposed leader,
has already decided to delete. So a restore copies into a directory named by its own checkpoint ID. The price is one copy of the cold state through the leader, 32 segments at a time, while the job is stopped.
A server-side copy would avoid that traffic, and is not built.

## An unmounted store

The leader lists a checkpoint's new objects (N2). Doing so for hundreds of segments a second would delay every entry, and once a stub exists it is too late anyway.
The writer checks instead that the store which has its segment also has the leader's owner record.
