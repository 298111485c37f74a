# The keyed store: event path, readers and memory

## Problem

One of four workers holds 750,000 parcels and applies 100,000 scans/s, and several times that during a replay. Queries read the same
bytes from other threads. The budget was 0.5 µs per event, and resident memory of 1.5 times the state plus 200 MB.

Figures are from `StateLifecycleBenchmark` (one operator, 4,096 key groups, 1M skewed events per checkpoint; `PARCELS 750000` unless
stated) on a shared 32-vCPU AMD EPYC VM with Temurin 25. Identical runs differed by up to 1.7x, so small differences mean nothing. A C
loop on that VM gave the limits: 2.75 GHz; a dependent cache miss 180-350 ns from a 16 MB working set up; an overlapped miss 10-22 ns;
copies 6.6-8.5 GB/s; first touch of huge pages 0.28 GB/s, but 12.7 GB/s just after another process had freed them.

## Time per event

| Workload | 15,000 items (JMH) | 0.75-1M items | Ten times that |
|---|---|---|---|
| Parcels | 0.85 µs | 1.0-1.6 µs | not run |
| Small counters | 0.25 | 0.22-0.31 | 0.24-0.40 |
| Maps of up to 1M entries | 0.34 | 0.76-0.88 | 1.4-1.6 |
| Replacing a timer | 0.87 | 2.7-3.4 | 2.5-4.1 |

Creating 7.5M counters, index resizes and page faults included, took 0.77 µs each. Growing all parcels together took 1.5-2.2 µs per scan.

**The parcel budget was missed.** The profile is flat: codecs and the user function 40%, lookup and commit with the undo log 32%,
overlapped cache misses 22%. Map entries and timers were not prefetched then; see [other-workloads](other-workloads.md).

| Change | Result | Kept |
|---|---|---|
| Prefetch each key group's heap objects too. We had assumed that 1.6 MB of them would stay cached; they cost four dependent misses per event | With the next row, 1.5-1.9 to 1.1-1.5 µs. The two were not timed separately | Yes |
| Bitmaps instead of `TreeMap`s in the allocator, and more spare room in values | Allocation and compaction from 9% to 2% of the profile | Yes |
| `Unsafe` through Agrona instead of `MemorySegment`, which C2 stops inlining in large methods | Events 3-10% faster, within the noise. First rollback 854 to 605 ms and 1,158 to 858 ms (300,000 and 200,000 parcels) | Yes, where the JVM permits it |
| `-XX:UseAVX=2`; huge pages for the heap | No measurable change in this benchmark | No |

## Readers

An event's writes are buffered and applied in one short sequence-lock section, so a slow function delays no reader. All state lives in
one mapping that is never unmapped: a reader with a stale address reads garbage and retries, and freeing needs no epochs. A reader that
keeps losing asks the writer to pause. Removing the validation, the version check or the version floor each fails a test.

## Memory

Size-class free lists were rejected on paper: when all entries grow together, each class is used once and then abandoned. Each key group
instead fills chunks sequentially and evacuates its oldest chunk.

| 750,000 parcels | MB |
|---|---|
| As a full snapshot | 1,226 |
| Entries with headers, spare capacity and index (reported as state bytes) | 1,403 |
| With partly filled chunks and garbage | 1,567 |
| Resident, with the undo log, one snapshot and gaps between chunks | 2,045 |

That is 1.46 times the state bytes but 1.67 times the snapshot, before the JVM's own memory. A counter with an 18-byte key takes 80 bytes.

| Change | Result | Kept |
|---|---|---|
| Use half- and quarter-size chunks to fill gaps | Worse: 2,380 MB resident | No |
| Log segments of 16 or 8 KiB instead of 32 | 2,047 and 2,051 MB | No |
| Move chunks out of sparse pages when pages exceed 1.25 times the chunks | It ran without end on ordinary fragmentation: large maps took 11 µs per event | No |
| The same at 2 times, in bounded steps | After 99% of 20 MB expired, 12.6 MB had stayed resident; now under 7 MB | Yes |

Restoring a third of a worker took 1.1-1.4 s when 170-290 MB of it needed new pages, and 0.4 s otherwise. `worker.resident-memory-ratio`
therefore keeps free pages resident. Its default, 1.45, follows the memory target; this case needs 1.58 to avoid every page fault.
