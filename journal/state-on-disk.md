# State on disk

## The problem

Carriers keep delivered parcels for 120 days, and a few percent of them are active. With all state in memory, a worker needed 3.3 GB for each GB of state, and the input stopped at the limit.
Recovery from a machine's loss takes 0.4 s because a backup is promoted without reading anything, and cold data had to keep that property.

## The decision

A segment is in the checkpoint store before any state refers to it. An offload therefore has two phases. The first copies keys into a segment and uploads it, and changes no state,
so it can be dropped at any time. The second replaces the keys that are still unchanged by stubs, as an ordinary change that is logged, undone and replicated like any other.

Nothing else then needs to know about cold data. A barrier, a log entry, a seed, a handoff and a restore carry stubs, and never wait for a segment.
A disk holds only copies of immutable objects, so each of its faults has the same remedy: read the store. A load logs the key's whole contents, so backups apply deltas without I/O.

The costs are that nothing is offloaded while the store is down, and that a segment holds one key group and so is often small. [cold-keys](cold-keys.md) has the stubs, the records and long lists.

## Alternatives

Neither was built. They were rejected on their traffic.

| Option | Why not |
|---|---|
| Each holder moves keys to its own disk, and logs nothing | Owners and backups would have different files, and the store none. Every base of a key group would read its cold keys and upload them again: for 180 GB with a tenth of the bases in each snapshot, 1.8 GB/s. A seed would be as large as the whole state |
| A segment travels inside the delta that creates it | It needs no separate upload or retention. But a barrier would carry megabytes at a time, a compaction would delay checkpoints, and seeds, handoffs and restores would have to move all segments before they end |

## Loading without blocking

The operator stops before a record or a timer whose key is a stub, and the task goes on executing commands, so a rollback never waits for a disk.
The look-ahead runs only while a load is in progress. A job without cold keys pays one test per record, and the batches grow by themselves: the longer a read takes, the more input queues up behind it.
A record is applied as soon as it arrives, not kept until its event runs, so nothing has to evict records whose key has moved or expired meanwhile.
Input continues while a timer waits for its key, because the task already lets events pass due timers of other keys. Timers never pass each other.

A query that finds a stub starts the read and is repeated afterwards, from the check of the serving attempt on. So the existing order of checks (L4) covers cold reads, with no second protocol.

## The policy

- Only an owner can free memory, so each limits itself to its share of `worker.state-memory`. With a limit on the sum alone, a worker without backups would grow until its holders had offloaded all of their own keys.
- The default leaves room for the loss of a machine. A job with cold keys always sits at its limit, and two workers at 27.5% each would exceed the survivor's capacity of 50%.
- The input waits when the state has *grown* by an eighth of the limit during an offload. A fixed threshold would pause the input after every promotion, just when queries wait for the replay.
- Only tasks with at least half of the largest task's hot bytes offload. Proportional shares would make a small stage of busy counters cold.
- With a configured capacity, the default was at first 1.1 times that, as with a derived one. The leader places backups only within 75% of a configured capacity, so such a job stayed without backups. It is now 66%.

## What failed

All figures are from 4 cores of a shared machine, with the `dense` workload, whose scans reach every parcel. It is the worst case: each scan of a cold parcel loads it, and another one has to be offloaded.

| Observation | Cause | Change |
|---|---|---|
| With 300,000 parcels and 100 MiB, manifests took over 10 s, and the store had 75,000 segments of 3.5 KB | The file store renamed each upload from one directory to another, which Linux serializes for a whole file system. Segment writes also took all blocking threads | Uploads are renamed within their directory, and a worker has 12 segment writes at a time |
| The same | An offload took a third of a key group's hot bytes, and each compaction was another write | It takes half, and a compaction also offloads. The two gains were not measured |
| In the simulation, a promotion waited for a store that had failed just before | The store failed between a segment's upload and its download by the backup, and the owner installed the stubs anyway | The owner checks the store after the backups have replied, and otherwise discards the segment |
| With 60,000 parcels and 40 MiB, the input was paused nearly all the time, and almost every segment was a compaction | Planning one compaction visited all 5,461 key groups, and took 59% of the task's profile samples. So the task never filled its slots, and never got past the compactions to an offload | A selection compares 128 key groups in rotation, and offloads alternate with compactions during a pause. The gain was not measured |
| With 150,000 parcels and 100 MiB, 20,000 scans/s did not keep up on a busy disk | About 4 KB for each write to the store | None |

Before the change of the selection, with 150,000 parcels, 100 MiB, 8,000 scans/s and the store in memory, three workers saturated their two cores. After two losses of a machine they served again in 0.71 and 0.62 s,
and every parcel was exact, but their answers were stale for 99 s and for over 120 s, so the run was invalid.

A segment is at most half of one key group's hot state, and there are 16,384 key groups, so larger steps cannot help a small cluster. [segment-packs](segment-packs.md) has the remedy.
