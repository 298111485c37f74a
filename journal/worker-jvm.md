# The worker's JVM: memory, pauses, compilation and idleness

All figures are from a machine whose other cores were saturated, one run each.

## Heap

With one `dense` worker's state and scan rate, the JVM had committed 560 MB, of which 450 MB was heap. A `dense` worker now commits
288 MB: heap 160, metaspace and classes 57, code 32, direct buffers 16 (`jcmd PID VM.native_memory`). Its resident memory is higher,
because that count omits libraries and free `malloc` memory. The aim of 250 MB resident was missed.

| Young generation | Collector's share of a drain | Remark |
|---|---|---|
| 256 MB | 0.6% | |
| 96 MB | 0.7% | A later version, without a heap object per state chunk |
| **80 MB** (chosen) | not measured | For the memory target |
| 40 MB | 2.4% | Reaching each safepoint took up to 6 ms more on saturated cores |

The guess that a young generation within the cache would be faster was not confirmed. Nearly all that is still allocated is the job's events.

**Pauses missed their aim of 1 ms.** Under steady `dense` load their median is 2.5 ms (1.7-11.3, 32 pauses), and a worker is paused
for about 0.2% of the time. Most of a pause does not depend on the generation's size: thread stacks, weak roots and class loaders.
With 32 MB and a small state, the last pauses of a run were still 1.1-1.7 ms.

**The serial collector of JDK 25 did not collect the old generation:** it expanded it, without one full collection, to 198 MB with 50 MB
live. At about 0.25 MB/s of promotion, it would reach `-Xmx2g` in about two hours. A lower `-Xmx` would fail jobs that need the heap.
So `OldGenerationLimiter` requests a full collection a minute after the garbage exceeds both 128 MB and the live size. At that rate this
is one pause every 10 minutes. Its duration was not measured alone; a full collection for a heap histogram took 190 ms on overloaded cores.

A later measurement under steady `dense` load found only 0.055 MB/s of promotion, mostly the handles of log segments, so one collection in about
40 minutes. Four full collections, with 43 MB live, took 114-150 ms.

`TrimNativeHeapInterval` returns freed `malloc` memory; one trim returned 20 MB. [The ahead-of-time cache](aot-cache.md) came later.

## From the serial collector to G1

A lease of 350 ms made that full collection too long, and `OldGenerationLimiter` is gone (0e01c28 has it). The host's load average was 30-100 on 32 cores,
so pauses include waiting for a core. Five workers of one cluster, each with another collector, at 2,000 scans/s and 300 queries/s each, one run:

| Collector | Percent of a core | Resident MB | Remark |
|---|---|---|---|
| Serial | 16 | 251 | |
| G1 | 16 | 310 | |
| Shenandoah, soft limit 112 MB | 83 | 311 | Collects continuously |
| Generational Shenandoah | 21 | 421 | |
| ZGC, soft limit 128 MB | 59 | 344 | Collects continuously |

The concurrent collectors pause for 0.1 ms, but a limit that keeps them small makes them thrash. One worker on two cores draining 12M scans, alternately:

| Collector | Scans per CPU-second | Median pause, ms | Longest pause of the drain; of the run | Resident MB |
|---|---|---|---|---|
| Serial | 390k, 419k, 363k | 2.6, 2.2, 3.0 | 14, 12, 19; 35 | 1,006, 982, 1,043 |
| G1 with a fixed young generation | 380k | 6.5 | 46; 46 | 1,243 |
| **G1 as in `worker.jvm`** | 417k, 395k | 3.8, 5.0 | 18, 16; 30 | 1,030, 1,019 |

These runs were too short for the serial collector's full collection. Untuned G1 grew the heap to 368 MB with 77 MB in use, because its pauses were frequent, which a
fixed young generation does not cure. Its 46 ms were a remark that unloads classes; without that a remark takes 1 ms. The tuned heap stayed at 147 MB over two marking
cycles. Pre-touching and the limit on expansion were added after these runs. **The cost:** young pauses are 1.5-2 ms longer, query p99 in the drain was 10-11 ms against 7-10,
and a small worker has 312-317 MB resident against 264-290.

## Compilation

The optimizing compiler takes 5-8% of a drain, because the drain lasts only 10-20 s and takes branches that the steady state did not.
By compile task (`features=comptask` in async-profiler), a fifth of that was two methods of the Kafka source with Kafka's classes inlined.
`worker.jvm` now keeps those, and Netty's pipeline and allocator, from being inlined; the two methods fell from 1.1% to about 0.1%. The total went
only from about 190 to 150 ns per scan, and what remains is mostly the query path.

A small worker (2,000 scans/s, 300 queries/s, no TLS) in its second minute, as percent of a core: 23 and 26 by default, of which the optimizing compiler has 12; 17 and 17 with
`-XX:TieredStopAtLevel=1`, where the query thread takes twice as long; 23 with that compiler's thresholds raised 20 times, because code then stays in the profiling tier.
The default stays, since it is the cheapest once compilation ends.

## An idle worker

`benchmarks/measure-idle-worker 8`, with `JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=16`. One worker has all 16,384 key groups and four
partitions. Both versions ran at the same time. Percent of a core:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Resident MB |
|---|---|---|---|---|---|---|---|---|---|
| `dc08642` | 14.2 | 6.5 | 3.7 | 3.2 | 3.8 | 4.1 | 4.1 | 3.2 | 413-426 |
| `967af1a` | 5.7 | 3.2 | 1.8 | 1.6 | 1.6 | 2.3 | 1.9 | 1.3 | 241-261 |

From the third minute the mean is 1.8%, under the target of 2%; before that, compilation exceeds it. The long poll of
[the Kafka source](kafka-source.md) alone gave 6.8, 4.4 and 3.9% in the first three minutes, against 13.0, 6.2 and 3.7%. A fifth of the rest
was keyed tasks visiting every key group four times a second. They now do that only when something wakes them, and at least every 2 s.
What remains is heartbeats, the source tasks' 100 ms polls, and the compiler as that code reaches its thresholds.
