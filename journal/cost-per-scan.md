# The CPU time of a scan in 0.3.0

## Problem

On `dense`, with backups and the checkpoint log, a drain gave 350,000-400,000 scans per CPU-second, and the steady rate needed 4.5 cores. The targets were 750,000 and 2.5 cores, and a sixth of the allocation.
**All three are missed.** The steady rate became about 1% cheaper, and the maximum rate is unchanged. This entry has what was tried, and what separates each component from its floor.

## Method

- *Full size:* `keyflow bench --profile dense --duration 30s` on 32 otherwise idle AMD EPYC cores, two clusters at once, three alternating runs against a6448d56. All were valid. Threads' times come from `schedstat`.
- *Small:* two workers, Kafka and the generator on 4 cores of a machine with a load average of 40-110. Absolute figures varied by a third. Steady variants therefore took turns every 2 s within one cluster, 10 to 13 times each; the generator fell behind in those runs.

## Where the time goes

At full size, the workers' threads use these cores: queries 1.5, keyed tasks 0.9, sources 0.5, exchange 0.4, uploads 0.4, backups 0.3 and the optimizing compiler 0.3.
So 2.5 cores would leave 0.7 for a data path that has 2.5, unless queries get cheaper.

The profile of a small drain (async-profiler, one run) is flat. Only LZ4's compressor and the prefetcher's loads exceed 2% as leaves.

| Component | Share | What separates it from its floor | Next step |
|---|---|---|---|
| Events in keyed tasks, without the prefetch | 14% | General cells, an undo record and a dirty mark for each change; the job decodes and encodes its totals | Fixed-width values that a job updates in place. That is a new API |
| Prefetch | 8% | 5.4% waits for memory. 2% loads the heap objects of each key group: the directory, `KeyGroup`, its lock and its index | Move the lock and the index's fields into `KeyGroup`: about 1% |
| Deltas and bases, compaction | 4%, 2% | Each changed entry is loaded a second time at the barrier | Write the delta with the event. It loses the merging of a busy key's changes, which a backlog needs |
| JSON, key and event encoding | 8% | The job's constructor and `keyBy` need the record as objects | See [allocation](#allocation) |
| Fetch, LZ4, framing, replay buffer | 9% | Decompression is 1.6% and packing 1.4% | None is worth its code |
| Exchange | 6% | Routing twice is 1.8%; the rest is TCP and wake-ups | One pass would save under 1%, and needs a channel from each source to each task |
| Backups | 7% | Applying a delta repeats the owner's cache misses | Keep deltas and apply them late, which [lengthens a promotion](backup-form.md) |
| Uploads | 12% | LZ4 7%, the file system 3%. Each change is written twice, and a tenth of the state with each snapshot | See [uploads](#uploads) |
| Queries, compilers, collector and control | 29% | The compilers had 14.5% of this short run | |

## Changes that were kept

| Change | Measured by | Before | After |
|---|---|---|---|
| A busy partition's fetch is repeated from its encoded form. Only fetches that ended at their timeout had counted toward that | Small, source threads, ms/s | 147 | 131 |
| | Full size, the same, together with the 8 ms below | 530, 508, 502 | 475, 475, 454 |
| Avro: numbers and strings are read in place, short doubles skip the general formatter, and the registry's latest ID is cached | `FormatBenchmark`, one scan, ns; one fork | 710 | 449 |
| Avro: each field's name is encoded once | The same series | 449 | 352, 376 |
| Both | Four forks on a busier machine; JSON took 144-182 | 691-740 | 388-484 |

The fetch is sent at the same time and has the same bytes, so freshness and recoveries cannot change.

## Batching

Larger batches are the only large gain at the steady rate, and they cost freshness, whose p99 already misses its target of 25 ms. **The defaults stay.** Full size; the rows with 8 ms include the repeated fetch:

| Keyed tasks woken every | `kafka.fetch.min.bytes` | Cores | Freshness p50, ms | Freshness p99, ms |
|---|---|---|---|---|
| 2 ms | 32 KiB | 4.56, 4.47, 4.38 | 13.5-14.0 | 31.9, 31.4, 28.0 |
| 8 ms | 32 KiB | 4.23, 4.30, 4.19 | 16.9-17.2 | 34.3, 33.5, 33.8 |
| 2 ms | 64 KiB | 4.38, 4.24, 4.20 | 18.2 | 36.6, 37.9, 37.1 |
| 8 ms | 64 KiB | 4.09, 4.18, 4.14 | 21.7 | 41.5, 40.2, 43.5 |

With 8 ms the keyed tasks used 766-798 ms/s instead of 877-973, and the exchange 304-329 instead of 369-406. The small cluster had shown only 7% for the tasks, because its busy cores batched records anyway.
A `shuffle.message-budget` of 125 now gives the 8 ms. It slows the links too; that combination was not timed.

With both larger batches, six losses of a machine in a small cluster served again after 0.48-0.72 s, against 0.49-0.81 s with the defaults. Each variant had one recovery of 4.5-4.8 s by the benchmark's definition, from slow queries after that time.
The generator fell behind in three of the four runs, so these show only that no large delay arises. At 20,000 scans/s for each partition, the median freshness was 77 and 78 ms, against 41 and 67 ms with the defaults.

Next: align the fetch, the link and the tasks in rounds, as the [gateway exchange](exchange-rounds.md) does. Today their three waits add up.

## Jobs as first written

| Job | Thousand scans per CPU-second, small drains in turn | Ratio |
|---|---|---|
| `ParcelTrackingJob` | 250, 283, 333 | |
| `SimpleParcelTrackingJob` | 226, 262, 309 | 0.90, 0.92, 0.93 |

That is within the target of 20%, but compilers and queries dilute the difference in such short runs. The state's share alone (`ReplicationBenchmark`, two pairs) takes 1,798-1,843 ns against 1,292-1,392,
because the job decodes two scans and encodes one for each event. Its state is 27% larger.

Avro costs 200-290 ns more than JSON for each scan, which is 8-12% of a scan's 2,500 ns by calculation; it was 22%. No cluster was timed with Avro input.

## Allocation

A small worker allocated about 800 bytes per scan: 315 for the `Scan` and its strings and numbers, 180 in the job's function, and most of the rest for each key group at each barrier, which `dense` has a quarter as often per scan.
**Transcoding JSON without objects was not built, because it cannot apply to a job as users write it:** the record's constructor validates, and `keyBy` calls the job's own functions with the object.
A sixth needs an API of flyweights, which only tuned jobs would use. A cache of strings saves 110 bytes, but [costs more time](codecs.md#what-did-not-help).

In one young collection of a small worker, copying survivors took 17 of 30 ms, roots 4 and dirty cards 2.5. The scans are dead by then; a snapshot in progress has five live objects for each key group.
Next: describe a snapshot's blocks by arrays instead of `GatheredBlock`, `BlockHeader`, the uploader's two objects and `BlockEntry`.

## Uploads

These were calculated from [the measured cost of LZ4](checkpoint-format.md#lz4-acceleration), for 80 MB/s of deltas and 55 MB/s of bases, and not built.

| Option | Gain, cores | Cost |
|---|---|---|
| A base every 20 snapshots instead of 10 | 0.06 | Twice the deltas in a restore from the store, which takes about half as long again |
| Acceleration 8 for deltas | 0.05 | 30% more bytes of deltas |
| No compression | 0.18 with a file store | 55% more bytes. TLS and checksums would take the gain back with S3 |
| A snapshot leaves its deltas in the log | 0.12 | A restore reads the objects of 100 entries instead of 10 |

## Wrong guesses

| Guess | Result |
|---|---|
| G1's write barrier, a fence for each reference store, slows the keyed path | `ReplicationBenchmark`: 931 and 1,029 ns with G1, 889 and 975 with the serial collector. At most 5% |
| `-XX:ArrayOperationPartialInlineSize=64`, which is 0 on AMD processors, speeds up short copies | JSON 1,453 and 1,621 ns for ten scans against 1,504 and 1,517; the keyed path 1,346 and 1,241 against 1,374 and 1,263 |
