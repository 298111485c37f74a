# Throughput and freshness of the data plane

## Problem

The targets for `keyflow bench --profile dense` are 3.6M scans/s and 450,000 scans per CPU-second with `--drain`, and a freshness p99 of
50 ms under steady load. The baseline had 1.96M, 259,000 and 75 ms. **Both now meet their targets** ([the runs](roofline-measurements.md)).

## The current bottleneck

Version 0.1.0 stopped at 2.8M scans/s, and we concluded that the profile was too flat to improve without a new job API. That was wrong: nearly every part could lose a third
to a half. One profiled drain of 50M scans for each version, on a busy machine:

| Part, ns per scan | `dc08642` | `26da57a` | Each change's own gain |
|---|---|---|---|
| State: cache misses of the prefetch | 310 | 280 | [keyed-write-path](keyed-write-path.md) |
| State: lookup, update and undo log | 470 | 230 | The same |
| Compaction and snapshot encoding | 210 | 130 | The same |
| Event decoding and the job's function | 330 | 190 | [codecs](codecs.md) |
| Kafka, JSON decoding, event encoding and checkpoint writing | 1,380 | 590 | [kafka-source](kafka-source.md), [codecs](codecs.md), [checkpoint-format](checkpoint-format.md) |
| 60,000 queries/s | 380 | 210 | Unchanged per query; there are more scans per query |
| Exchange | 220 | 200 | [shuffle](shuffle.md) |
| Compilers and collector | 230 | 110 | [worker-jvm](worker-jvm.md) |
| **All** | **3,600** | **2,000** | |

The keyed tasks are now 45% of the time, and their largest part is waiting for about 13 cache lines per event. Java has no prefetch instruction: in C, four
lines of an entry cost 28 ns with one and 50 ns with loads. Next come JSON decoding (200 ns), the kernel's TCP for queries, and the exchange, in which a record passes two routers.

The rest of this entry describes the work up to version 0.1.0.

## How far the numbers can be trusted

The workers had 8 vCPUs of a 32-vCPU AMD EPYC guest. Unrelated builds and tests saturated 16 of the others (load average 30 to 230), and
identical runs differed by up to 20%. Differences under that are reported as "no difference". Most comparisons have fewer than three
alternations; every run is listed.

- **Benchmark:** `keyflow bench`, with queries, checkpoints and the oracle.
- **Replay:** four workers read 67M scans of 700,000 parcels from Kafka, with checkpoints, but without queries or the oracle. It measures 10 s after the
  histories are full. The compiler still takes 7-15% of the CPU then. "Replay, 8 cores" ran on separate machines whose 8 cores Kafka shared.
- **Loop:** one thread decodes, encodes and applies the benchmark's scans for 100,000 parcels. Variants ran at the same time; figures are CPU ns per scan.

## Results

Full-size `dense`, one run each. All were valid and matched the oracle.

| Version | Scans/s | Per CPU-second | Query p99 during the drain |
|---|---|---|---|
| With the large young generation and the payload copy, under the profiler | 2.29M | 291,000 | 48 ms |
| `0e9c849` | 2.47M | 321,000 | 110 ms |

The cause of the higher query latency in the second run was not isolated. Its longest young collection during the drain was 303 ms. That
version also has longer keyed steps, a lower tenuring threshold and the compiler options of `recovery-time.md`.

Under steady load, with the changes below: freshness p50 12 ms and p99 26 ms; query p99 2.1 ms and p99.9 5.9 ms.

## Where the time goes

async-profiler, one worker during the first full-size drain above: 3,430 ns per scan.

| Part | Share | ns per scan | Estimate from prototypes, ns |
|---|---|---|---|
| State: prefetch, lookup, update, undo log | 23% | 790 | 240 |
| Event decoding and the job's function | 10% | 350 | not included |
| Compaction and snapshot encoding | 5% | 180 | not included |
| JSON decoding | 11% | 370 | 300 |
| Key, key group and event encoding | 6% | 210 | not included |
| Kafka consumer, with LZ4 and hand-over | 12% | 420 | 610 |
| 60,000 queries/s | 10% | 340 | not included |
| Checkpoint compression and writing | 6% | 220 | 370 |
| Optimizing compiler | 7% | 220 | not included |
| Exchange thread: both routers, TCP | 6% | 190 | not included |
| Garbage collection | 1% | 50 | not included |

The prototypes' 1,520 ns left out half of the parts, and used fixed-width entries. The profile is flat: the largest leaf is LZ4 compression, at 5%. The
target of 2,200 ns probably needs events that are not Java objects (reading and writing fields in place), which changes the job API. The compiler
was not recompiling in a loop: its log showed 2,334 compilations, the late ones mostly Kafka and Netty methods that run a few hundred times a second.

## Changes that were kept

| Change | Measured by | Before | After |
|---|---|---|---|
| Young generation of 256 MB instead of the default 17 MB | GC log of a whole benchmark | 4,664 pauses of 25 ms; fetch buffers were promoted, and the heap grew past 1.3 GB | 1,146 pauses of 11 ms, for more scans |
| `keyBy` selects a value, and state copies an unchanged event's bytes | Loop, keyed part | 1,234, 1,257, 1,259 | 978, 1,070, 1,097 |
| | Loop, source part | 481, 509, 541 | 534, 579, 587 |
| Parallel decoding of a backlogged partition | Benchmark, `--drain --partitions 1`, 200,000 parcels | 0.77M scans/s (`worker.source-task-count=1`) | 1.49M |
| `MetaspaceSize=128m` | GC log | Two full collections of 90-150 ms per worker | None |
| That option and `MaxTenuringThreshold=2` | Benchmark, steady, query p99 / p99.9; the first run was more disturbed | 12.1 / 63 ms | 2.8 / 5.8 ms |
| A keyed task processes up to 128 KiB of batches per step | Benchmark, steady, freshness p99 | 81 ms (108 ms without those options) | 26 ms |

A keyed task used to process one batch and then one maintenance step. While a snapshot is written, each such step encodes 2 MB, but steady-load batches hold
only a few dozen records, so the input queued up during every checkpoint.

The large young generation has a cost: on 200 small workers, resident memory rose from 280 to 450 MB. `small-worker.jvm` gives such workers 48 MB.

## What did not help

| Experiment | Measured by | Default | Variant |
|---|---|---|---|
| Parallel collector, adaptive young generation | Replay; replay, 8 cores | 2.68M; 1.61M, 1.57M | 2.74M; 1.52M, with pauses 1.5-1.7 times as long |
| G1 | Replay | 2.68M | 2.30M, and 380 MB more per worker |
| ZGC | Replay | 2.68M | 1.59M |
| Compact object headers | Replay, 8 cores | 1.35M, 1.41M | 1.31M |
| `max.poll.records` 512 instead of 2,048, to fit the L2 cache | Replay, 8 cores | 1.63M, 1.77M | 1.56M, 1.67M |
| No parallel decoding on saturated cores (2 source tasks) | Replay, 8 cores | 2.06M, 1.93M, 2.24M | 1.96M, 2.39M |
| No parallel decoding for 250 ms after a lack of credit, with several batches per step | Replay | 2.81M, 2.89M | 2.37M, 2.78M |
| The same, and varints converted as one word without a loop | Replay | 2.81M, 2.89M | 2.18M, 2.45M, although a loop run had looked promising |
| No replay buffer | Replay, 8 cores | 1.66M, 1.77M | 1.82M, 1.67M |
| 2 keyed tasks against 8 (the default is 4) | Replay, 8 cores | 8: 1.65M, 1.69M | 2: 1.71M, 1.82M, and 370 MB less per worker |
| `LoopUnrollLimit=0`, `UseAVX=2`, `InlineSmallCode=6000`, write prefetch for allocation | Loop, three runs each | | No difference |

Fewer keyed tasks are cheaper when four workers share 8 cores. The default stays at half the cores, because a worker alone on its machine needs them.

## Uneven traffic and idleness

With 5% of the scans on one key and a fifth in one of 32 partitions, a drain of 200,000 parcels ran at 2.43M scans/s and matched the oracle. With a single
partition it ran at 1.49M on 6.0 of the 8 cores.

An idle worker **missed** its target of 2% of a core. With 16 visible cores and four partitions, it used 8% in the second minute after start: about 3.5% in the compilers, 2.5% in
four Kafka consumers that each fetch every 50 ms, and 1% in eight keyed tasks. Those tasks now wake every 250 ms instead of 100; that was not measured again. A longer
`fetch.max.wait.ms` would save most of the rest, but delays records at low rates and the seek of a recovery.
