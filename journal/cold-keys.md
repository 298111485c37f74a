# Cold keys in the store

[state-on-disk](state-on-disk.md) explains why a segment is durable before any stub refers to it. This entry covers the stubs, the records and long lists.
Unless a section says otherwise, times are CPU time of one thread, on a machine that was shared and overloaded, so they are upper bounds. Segments were on the heap, so no figure includes I/O.

## The stub

A stub is a root entry without fields: the 28-byte header, the key, and 8 bytes for the segment's index, the offset and the length.
An entry without fields was already a case for every reader, because a later job adds fields. So a transaction finds a stub in the branch that widens such entries.

| Option | Result |
|---|---|
| A logged table of segments, to which stubs refer by number | Not built. It needs undo and delta records of its own, in an order that concatenated deltas and entries captured during a snapshot do not have |
| Each stub's record names its segment, and the table is derived | Chosen. About 14 more bytes for each stub in a block before compression. A segment leaves the table with its last stub, and an undo brings it back |
| Stubs in the arena of the hot entries | Not built. Each reclaimed byte of a hot entry would copy 4 to 40 bytes of stubs, and each search for old keys would visit them all |
| A deletion and a creation for each offload and load | It would raise the version of absent keys, and make a rollback report the key (R4). One record replaces the entry instead, and an undo reports a key only if its version changes |
| 32 bytes for each key, with only a hash of the key | Not built. A miss could then need a read, and so could the listing of keys for an index |

An installation recognizes an unchanged key by its version. That was wrong once indexes added writes that keep the version, so such a write now tells the pending segments.

A cold read decodes the record into a private key group and runs the ordinary reader on it. Pages, sorted maps, size limits and conversions thus have no second implementation.
The stub is matched by its address and not its version, because a rollback can give other contents the same version.

## Measurements

`ColdStateBenchmark` creates parcels with 18-byte keys in key groups of 6,100, as in `archive`, and keeps the latest 3% hot. It then sends late scans to random parcels. One run each. An offload took half of a key group's hot bytes in the first, and a third in the second.

| | 1M parcels of 32 scans | 10M parcels of 12 scans |
|---|---|---|
| Stub, and with its index slot | 56 and 70 bytes | 56 and 72 bytes |
| A parcel in memory, and its record | 1,880 and 1,100 bytes | 960 and 490 bytes |
| Offload of a key: copy, installation | 4.0 and 0.9 µs | 2.2 and 1.1 µs |
| Load of a key, with its checksum and decompression | 3.8 µs | 3.7 µs |
| `location` read, hot and cold | 1.1 and 4.4 µs | 1.3 and 4.7 µs |
| `history` read, hot and cold | 8.6 and 11.9 µs | 4.4 and 7.6 µs |
| Segment bytes written for each offloaded byte, while creating | 2.0 | 2.4 |
| The same with late scans (2M and 5M) | 2.6 | 3.2 |
| Segments for each key group afterwards, and their size over the live size | 6.6 and 1.28 | 6.9 and 1.37 |

Records are compressed one by one, so that one ranged read serves a key. LZ4 is most of the copy's time. With the memory's spare capacity, it makes a record 42 to 49% smaller than its entry, on every disk and in the store.

The larger run spent as long on planning compactions as on copying keys, 1.4 ms for each plan, because it sorted the segments of every key group. A key group is now examined again only after it has gained a segment.

A base was replaced after at most 63 snapshots, which for an idle key group of stubs repeats the same bytes. Such a base may now be four times as old.
A greater factor would lengthen the manifests and the restores, which list and read each delta.

## A job that fits in memory

`keyflow bench --profile dense --duration 20s --fault lose-machine,restart-all` ran alternately on 985ad244 and ee4c68f8, on an otherwise idle machine with 32 AMD EPYC cores. All runs were valid.
The commits also differ in indexes, sorted maps, conditional reads and the disk cache, so no difference can be attributed to cold keys alone.

| | Before | After |
|---|---|---|
| Worker cores | 4.40, 4.48, 4.71 | 4.52, 4.16, 4.39 |
| Resident memory, GB | 16.7, 16.8, 17.5 | 16.5, 18.1, 18.0 |
| Query p99, ms | 1.95, 2.10, 2.42 | 2.02, 1.88, 2.24 |
| Freshness p99, ms | 25.9, 26.6, 27.1 | 25.5, 24.8, 26.9 |
| A machine's loss: recovery, s | 0.37, 0.42, 0.45 | 0.43, 0.42, 0.42 |
| A machine's loss: serving, s | 0.45, 0.46, 0.50 | 0.47, 0.48, 0.47 |
| Restart of all nodes: recovery, s | 16.8, 17.3, 18.6 | 19.5, 30.0, 22.5 |
| Restart of all nodes: serving, s | 10.4, 10.3, 10.2 | 12.1, 14.0, 12.9 |
| Its attempt: committed after, s | 0.29, 0.32, 0.32 | 0.99, 0.91, 1.06 |
| Its attempt: restored after, s | 4.0, 4.2, 4.4 | 6.5, 7.0, 7.4 |

The steady state and a machine's loss cost no measurable time. The median of the resident memory is 7% higher, and the restart was slower in every run. Neither cause was examined in these runs.

## Long lists

With whole keys only, each append to a cold list loaded, logged and rewrote all of it, and a key above the record limit never left memory.

| Option | Result |
|---|---|
| Keep every cold key's values hot, and its lists cold | Not built. For a parcel, the appended scans must be merged with the old record to free their memory, and we estimate a gain of at most 2 to 3 times in writes |
| A reference to the cold part as the list's first element | Not built. A full list would change its head at each append, which a delta cannot express. Trimming lazily instead would bring dropped elements back after a job raises the maximum length |
| Chunks as stubs with derived keys, and a directory entry | Chosen, for lists of 8 KiB or more. Blocks, undo, compaction and retention needed no change |

A busy key changes during every upload, so its chunks are installed if the list still starts with their bytes, whatever the version is.

Random appends to 1,000 lists of 10,000 elements of about 50 bytes, with memory for an eighth of them, in three alternating runs:

| For each append | Whole keys | Chunks |
|---|---|---|
| CPU time | 1,630 to 1,830 µs | 1.3 to 1.7 µs |
| Written to segments | 586,000 bytes | 68 bytes |
| Deltas | 378,000 bytes | 51 bytes |

The cost is that a call which reads such a list runs twice. A list that is read often therefore stays whole.
