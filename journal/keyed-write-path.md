# The keyed write path and resident memory

This entry continues [keyed-state.md](keyed-state.md).

## Problem

At `dc08642`, keyed tasks took 38% of a `dense` drain, 1,390 ns per scan, and a worker's off-heap pool was 1.5 to 1.6 times its state.
An event took about 630 ns even with 100 parcels, all in the cache and without undo records. So the cost was instructions as much as cache
misses. Disassembling the compiled code showed five instructions for each off-heap access, and seven loops over all of an entry's cells.

## Method

The guest (AMD EPYC, family 26) has no hardware counters, and the same code took either about 530 or about 860 ns, probably depending on the
other hardware thread of its core. Separate runs therefore showed nothing. The variants were loaded into one JVM by separate class loaders, and
applied 5,000 events in turn to 200,000 parcels each, with the driver of `StateLifecycleBenchmark`. Figures are ratios of medians over eight
checkpoint intervals. A variant's position in the order still changed its time by up to 5%.

## Time per event

| Change | Result | Kept |
|---|---|---|
| A list of the changed cells; undo records written straight off-heap; the prefetch's bucket reused by the lookup | **No gain at first** | Yes |
| With it: a base address that is not a constant, separate code for values and lists, and prefetching all first lines before the second ones | 0.87; snapshot encoding 0.75 | Yes |
| Prefetch the last cache line of the `KeyGroup` and its index. Profiles had attributed those misses to `captureEntry` | 0.97 | Yes |
| No version and timestamp in an entry's later undo records; log copies in whole 32-byte blocks | 0.93-1.0; 8 bytes less per record | Yes |
| `-XX:+UseCondCardMark`. Three operators on three threads, three alternations, medians in ns | 431, 597, 587 to 393, 365, 379 | Yes |
| Exact copies of 8-64 bytes as overlapping words, instead of `Unsafe.copyMemory` (tried twice) | No gain; 1.1 in the cache | No |
| Prefetching the undo log; 5 or 3 lines of an entry instead of 4; batches of 16, 24 or 64 instead of 32 | 1.0-1.2 | No |
| Comparing a state descriptor with four fields instead of an array | No gain | No |
| `-XX:ObjectAlignmentInBytes=64` on one worker of four, against false sharing between tasks | 0.88 in one cluster run, 1.0 in another; collection time 1.7 | No |
| `-XX:UseAVX=2`; larger inlining limits (one worker of four each) | 1.13; 1.02 with 2.3 times the compilation | No |
| Two keyed tasks instead of four on one worker, under steady load | Keyed CPU 0.82, the worker's 0.95 | No: a recovery needs the threads |

The first row failed because C2 folded each field offset into the 64-bit base constant, so nothing could be shared between accesses.
Card marks were invisible to every single-threaded benchmark: the tasks' long-lived objects lie within a few cache lines of the card table.

Two designs were rejected on paper. Appending list elements to a per-interval log, and merging them at the checkpoint, makes events cheaper but
adds cache misses to a checkpoint that already takes 0.8 s. Undo records that name addresses instead of keys would have to follow every compaction.

## Compaction and page faults

Compaction was 3% of a drain. We first blamed growing lists and gave them more spare room; it rose to 3.6%. Counters then showed that 97% of
the moves came from a *value* that outgrew its cell, and each moved entry later costs over ten times its size in compaction. A value may now have
1/20 of its entry spare instead of 1/32, and a list 1/14 instead of 1/16. The parcel state grew by 1.5%.

Page faults were 3-4% of a drain, mostly for the undo log. It now ends at a quarter of the state plus 24 bytes per entry, instead of half the state.
Undoing a record takes about 0.5 µs and restoring a worker's 1.4 GB about 1.5 CPU-seconds, so a longer log is slower than a restore from a local disk.
With a slow store it would still be faster. Steady `dense` load uses a quarter of the limit per interval. Neither change was timed by itself.

## Resident memory

One `dense` worker with 1,373 MB of state, at the end of a snapshot: entries with garbage and open chunks 1,513 MB, undo log 86, replay buffer
about 55, snapshot 185. That is 1,844 MB, but 2,004 MB of pages were in use all the time. The first, large snapshot had pushed entry chunks to high
addresses, and a few chunks kept each page.

| Change | Pool, MB |
|---|---|
| Entry chunks in powers of two | 2,057 in a cluster. In the benchmark 2,139 to 2,038 |
| Logs fill the gaps between chunks | In the benchmark 2,005 to 1,971 |
| Chunks move below the address that the recent peak needs; `worker.resident-memory-ratio` 1.35 instead of 1.45 | 1,916-1,979 in a cluster |
| Background compaction down to 1/40 of garbage instead of 1/28 (1/20 at `dc08642`) | About 15 less, by arithmetic |

Relocation had once run without end. It now ends, because a chunk moves only if there is room below the limit.
A chunk's bounds are now in an array: one heap object per chunk had been most of the old generation.

Churn has a query p99.9 of 20-40 ms, and we suspected page faults inside write sections. Pre-faulting two pages ahead between sections, with
`MADV_POPULATE_WRITE`, gave 26 and 59 ms against 22 and 38; with `-XX:+AlwaysPreTouch` too, 22 and 19 ms and 25 MB more per worker. Neither was kept.
A safepoint log showed young collections of 6-80 ms during a new cluster's first 25 s, while the compiler took a fifth of the CPU time.

The snapshot is the next 185 MB. Streaming it to the store would save most of that, but its pages are what a restore uses without page faults,
which run at 0.29 GB/s on these guests. It was not built.
