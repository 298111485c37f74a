# Other workloads: counters, maps, timers, uneven traffic and churn

## Problem

Only the parcel job had been timed on a cluster. `keyflow bench scenarios` now times three other jobs, uneven traffic and churn.

All figures are from a 32-vCPU AMD EPYC guest on which unrelated builds ran. Cluster figures are **single runs** of four workers on 8 cores, and each
matched the oracle. Two identical builds, run at the same time on different cores, once measured 1,530 and 2,040 ns per event.

| Scenario | Events/s at first | Per CPU-second | Freshness p99 | Events/s at `1230f0e` | Per CPU-second | Freshness p99 |
|---|---|---|---|---|---|---|
| `counters` | 3.56M | 460k | 57 ms | not run | | |
| `counters-10x` | 4.24M | 565k | 88 ms | not run | | |
| `maps` | 2.04M | 275k | 75 ms | 3.60M | 476k | 33 ms |
| `maps-10x` | 2.04M | 277k | 108 ms | 3.75M | 502k | 36 ms |
| `timers` | not run | | | 2.64M | 338k | 37 ms |
| `timers-10x` | not run | | | 2.96M | 380k | 105 ms |

The first run had the engine of `dc08642`. `1230f0e` also has a faster source and faster codecs, so only the next two sections show this entry's own gains.
They use `StateLifecycleBenchmark` on one core, compilation included, with three interleaved runs of each variant.

## Timers

Replacing a timer cost ten times as much as updating a counter. Compaction of the deleted timers took 28% of the profile, and most of the rest was
dependent cache misses: two buckets, the entry, the heap and the key group's list of deletions.

Functions cannot read timers, so their writes can wait. `TimerWriter` queues 32 of them across transactions and prefetches them together.

| `TIMERS 1000000` | ns per event | Rollback of 1M events, ms | ns per fired timer |
|---|---|---|---|
| `dc08642` | 3,785, 4,305, 3,588 | 1,332, 1,268, 885 | 6,089, 5,652, 4,684 |
| All changes | 1,549, 1,428, 1,277 | 592, 657, 590 | 3,856, 3,441, 4,055 |
| Without reuse of a removed entry's memory | 2,692, 2,719, 2,403 | 708, 959, 982 | 3,325, 3,653, 3,722 |
| Without the prefetch of queued writes | 2,418, 1,998, 1,905 | 996, 825, 667 | 4,607, 4,610, 4,632 |
| A binary instead of an 8-ary heap | 1,591, 1,813, 1,792 | 759, 758, 846 | 4,403, 4,487, 4,313 |
| Without the prefetch for firing and for rollback | 1,566, 1,667, 1,795 | 1,206, 1,061, 634 | 5,394, 5,254, 4,494 |

"All changes" still had the two prefetches that are listed under "What did not help". A timer remains four times as expensive as a counter, and a key with
one takes 190 bytes. Storing a key's first timer in the key's own entry would remove a lookup and an entry. It was not built, because it changes the
block format and makes readers distinguish a key that has only a timer.

## Maps

Only user code knows a map key, but it is usually a field of the event, in the same binary form. `MapKeyPredictor` compares the key that one record in
32 used with that record's leading scalar fields, and the matching field of the next records is prefetched. A computed map key gets no prefetch. Running
the function twice to learn its keys was rejected on paper: it may have side effects. A read, a write and the commit now share one lookup instead of three.

| `LARGE_MAPS 2500000` | ns per event | Longest snapshot step, ms |
|---|---|---|
| `dc08642` | 1,422, 1,237, 1,179 | 85, 83, 71 |
| All changes | 726, 576, 594 | 22, 18, 15 |
| Without the prediction | 1,091, 1,026, 1,151 | 16, 22, 29 |

The single lookup was not timed alone. Counters have longest steps of 17-24 ms in the same setting. `encodeKey` still allocates; array copies of that kind are about 1% of the profile.

A block is now built in steps. A position in allocation order would not survive compaction, so a large base first sets every dirty bit of the index, and
then drains them as a delta does. A step ends only after an empty bucket, because a removal shifts buckets backwards, and a resize restarts the scan.
Removing either rule, the check against encoding an entry twice, or the application of queued timers before a barrier fails the store's tests.

An index resize, `MapState.clear()` and the expiry of a key with a large map still take one step each. They were not timed.

## Uneven traffic

In the order of the run, on one cluster; `two-partitions` has its own, so it compares with the first row.

| Scenario | `dc08642`: events/s | Per CPU-second | Query p99.9, ms | `d15c45f`: events/s | Per CPU-second | Query p99.9, ms |
|---|---|---|---|---|---|---|
| `counters` | 3.89M | 502k | 5.9 | 5.52M | 717k | 7.3 |
| `hot-key` | 4.35M | 560k | 4.0 | 7.28M | 950k | 4.2 |
| `hot-query-key` | 4.88M | 637k | 3.9 | | | |
| `hot-partition` | 4.77M | 641k | 4.6 | | | |
| `idle-partitions` | 4.84M | 639k | 4.8 | | | |
| `burst` | 5.41M | 701k | 6.7 | | | |
| `counters-again` | | | | 7.52M | 1,004k | 4.0 |
| `new-keys` | 4.41M | 569k | 4.6 | 4.96M | 659k | 21.8 |
| `counters-10x` | | | | 9.72M | 1,326k | 3.5 |
| `cold-keys` | | | | 9.13M | 1,207k | 2.3 |
| `two-partitions` | 2.84M | 393k | 5.6 | 5.11M | 718k | 3.5 |

We had expected a hot key or partition to cost the most. Neither is visible beside the drift: the drain of `burst` has even traffic, and was 39% faster
than the first row, probably through compilation. `counters-again` was added to show that drift. These drains took 1-4 s and need not have contained a
checkpoint; each now starts 0.7 s before one.

Two gaps remain:

- **Fewer partitions than workers.** We took the second run as proof that changes to the source had closed this gap. A third, at `6e9dbc8`, had 3.43M
  events/s and 499k per CPU-second, against 6.65M and 873k for `counters`.
- **New keys.** The cause was not isolated; first-touch page faults are slow on this machine ([keyed-state](keyed-state.md)).

## Churn

| State / resident MB of all workers | When removals start | After the churn | 28 s after shrinking |
|---|---|---|---|
| Four workers, 400,000 new keys/s, 5 s | 271 / 2,269 | 350 / 2,537 | 36 / 2,015 |
| One worker, 80,000 new keys/s, 5 minutes (25M keys) | 23 / 361, still behind its input | 71 / 580 | 9 / 424 |

We first waited 7 s, saw no decrease and suspected a leak. `ResidentReserve` keeps the peak of the last 12-24 s on purpose. What remains is the JVM, and the
replay buffer and the undo log, which follow the event rate.

The one-worker cluster shared three cores with its generator and with unrelated processes, and had a query p99 of 1.2 s. Two similar runs were invalid because
the generator fell behind; in the one that we monitored, the cores had no idle time. Latency in a long run on enough cores was not measured.

## `keyflow produce`

Scans of 150 bytes, on three cores that the broker shared. The command ran without the optimizing compiler, and parsed each line on the sending thread.

| Wall time, s | 1,000 lines | 1M lines | 10M lines |
|---|---|---|---|
| Before | 1.3, 1.5, 1.9 | 5.0, 6.1, 6.5 | 51.4, 52.0, 53.5 (an earlier series, in which 1M lines took 7.2-7.5) |
| With `produce.jvm` | | | 17.3, 18.2, 19.1 |
| And the JSON check on another thread | 1.7, 1.7, 2.1 | 4.3, 4.8, 4.9 | 14.2, 15.0, 15.0 |
| Limit: one `KafkaProducer` fed from memory, without JVM start-up | | | 9.9, 10.1, 10.7 (the earlier series) |

A small file takes about 0.2 s longer.

## What did not help

| Experiment | With | Without |
|---|---|---|
| Prefetch the memory of a new entry: ns to create each of 10M counters | 1,129, 1,035, 836 | 1,108, 1,016, 803 |
| Prefetch a chunk's buckets before compacting it: ns per event on 10M counters | 376, 392, 355 | 364, 264, 319 |
| `produce` with `linger.ms=50`: 10M lines, one run | 21.3 s | 18.7 s |
| `produce` checking lines with Keyflow's `JsonReader` | No gain: it skips objects with the same library | |

A counter still takes 80 bytes: 28 of header, 12 of cell fields, its key and value, and 11-21 of index.
