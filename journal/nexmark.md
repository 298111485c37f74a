# Nexmark

The target was twice Flink's events per CPU-second on each of 14 queries. [The manual](../docs/nexmark.md) has the method and the final table.

## The first table

Nanoseconds of CPU time per event, compilers included, for the last 32M of 48M events. One run, five clusters at a time on 32 AMD EPYC vCPUs,
with the first three changes below. All 28 outputs were exact.

| | q0 | q1 | q2 | q3 | q4 | q5 | q7 | q8 | q11 | q12 | q17 | q18 | q19 | q20 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Keyflow | 3,985 | 4,207 | 740 | 1,068 | 3,199 | 4,440 | 2,151 | 1,816 | 2,298 | 2,407 | 6,148 | 6,097 | 8,117 | 5,388 |
| Its coordinator | 2,302 | 2,438 | 187 | 190 | 259 | 315 | 128 | 229 | 299 | 304 | 1,938 | 1,258 | 1,330 | 1,048 |
| Flink | 4,245 | 4,240 | 1,717 | 1,920 | 3,083 | 4,427 | 3,405 | 1,774 | 3,918 | 2,418 | 4,924 | 7,936 | 7,587 | 5,322 |

## Changes

These were measured on a machine with a load of 50-110 on 32 cores, so differences under 10% are noise.

| Change | Before | After | Measured by |
|---|---|---|---|
| Read ASCII strings with escapes a word at a time. 72% of the bids have a backslash | 231-275 ns per bid | 98-161 | A loop over 10,000 bids, three alternating runs |
| Write them so | 178-231 | 87-134 | The same |
| No stream for the size of each output record | 3% of q0's samples | None | Profiles |
| Keep a sink's buffer from one block to the next | `Arrays.copyOf` had 1.5% of the workers' samples in q0 | 0.6% | Profiles |
| Append to the producer's open batches (`OpenBatches`), records with keys | 1,230-1,610 ns per record | 1,100-1,290 | A publisher alone, after 4.8M records, two to six runs |
| The same, without keys | 1,350-1,630 | 850-940 | The same; one run after the change, which had `linger.ms` 100 |
| A busy store leaves up to 2 KiB of garbage in a key group (`Maintenance`) | q4: 3,728 and 3,686 ns per event; maintenance had 14% of the workers' samples | 3,278; 2.6% | Clusters, without compilers. Urgent compaction rose to 6.5% |

The last one costs at most 32 MiB per stage in a whole cluster. It does not affect `dense`, whose key groups are large enough that 2.5% is over 2 KiB.

**The parcel job** was drained with and without these changes (300,000 parcels, 20M scans, two workers), in thousand scans per CPU-second. Side by side on the busy machine: 254 and 270 with them, 286 and 257 without.
Alternately on another machine: 328 and 452 with them, 173, 292 and 379 without, while that host became steadily faster. Neither series shows a loss, or could show one under 10%.

## The final table

The two runs differ by up to 30% for one system and query, and by 50% for Flink on q5. So a ratio near 2 or 1 decides nothing.
The first table includes the compilers and the final one does not, so their difference is no gain. With the compilers, q0's ratio went from 1.07 to 1.13-1.23.

Two faults of the benchmark remain. The checker can query a new topic before the broker knows it, when the expected result is already computed.
And once, Keyflow's status gave a total lag of 0 during q5's warm-up; the cause was not found.

## Not chosen

- **A transactional producer of our own**, which would encode whole batches. Profiles put its further gain at a third of the coordinator's time, and q0 would still miss the target.
  It would replace Kafka's handling of sequences, retries, fencing and both transaction protocols. `OpenBatches` keeps all of that, and reads one private field.
- **`linger.ms` of 100 instead of 5.** No gain in five runs.
- **A faster LZ4 for the output topic.** LZ4 is a sixth of the coordinator's time in q0, but the topic would grow. Not measured.
- **A larger heap for the coordinator.** One run with a fixed young generation showed no gain.
- **A wrong guess: that the compilers were in a loop.** They took 15-30% of the workers' samples even in the second half of a run. Their log shows no method that was optimized over six times:
  a worker's single optimizing thread needs over 30 s on saturated cores. Hence the steady figure omits the compilers of both systems.

## What separates Keyflow from the target

| Cost | Share | Why Flink lacks it |
|---|---|---|
| Output goes to a backup, is compressed into the store, and is read back by the coordinator | About 35% of the workers' steady time in q0, and 5% of the coordinator's | Its tasks write to open transactions |
| Kafka's producer: LZ4, a future for each record, the network thread | 1,000 ns per output record | It has this too, so it limits the ratio |
| Keys that live for milliseconds pass through a delta, the undo log, a backup and compaction | 15-25% of the workers' time in q4, q19 and q20 | Its heap state costs nothing between checkpoints, which are 40 times rarer |
| State is decoded and encoded for each event | 3-10% | It modifies objects in place |
| Output blocks survive young collections, and cause a marking cycle every 1.5 s | 6% of the workers' time in q17 | It holds no output |

The next steps would be a producer that takes whole batches, output blocks off the heap, and a cache of small chunks for each thread, because the allocator's lock and bitmaps take 5% in q20.
