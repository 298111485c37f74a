# What backups cost a large worker

On `dense`, c92d8e4 had 391,000 scans per CPU-second (target 525,000), 18.1 GB resident (14.5) and a query p99 of 2.3 ms (1.5). **All three targets are still missed.**

## Profile

async-profiler on a busy machine, one run each. The drain had two workers and 1M parcels.

| Percent of the workers' CPU time | Steady `dense` | Drain |
|---|---|---|
| Applying deltas to copies | 5.3 | 1.9 |
| The rest of the transfer thread | 4.0 | 2.0 |
| Encoding deltas and bases | 4.8 | 2.2 |
| Compaction | 2.1 | 3.7 |
| Concurrent marking | 1.0 | 3.5, and 2.1 in method entry barriers |
| Optimizing compiler | 8.6 | 8.8 |

We had blamed applying deltas. Without that cost, a drain would gain 2%.

## Lazy deltas

Commit ae8e7db2 applies each key group's 40 deltas as one block, once per durable checkpoint. `ReplicationBenchmark PARCELS 750000 4096 25000 40 6`, both at once:

| | ns per event, in each interval |
|---|---|
| At every barrier | 282, 324, 285, 245, 250, 326 |
| Lazily | 285, 290, 251, 293, 225, 197 |

The difference is within the noise, and at most 1% of a worker. It would keep 145 MB more per worker, and leave each survivor up to 90 ms of work, for which SIGKILL gives no warning. Rejected.
A copy without an index was not built: it is the chain of blocks of [backup-form](backup-form.md), whose load takes several times as long as a suspicion lasts.

## The memory roofline

| One worker with 1,380 MB of state | MB |
|---|---|
| Entries and copies, with open chunks and garbage | 2,970 |
| Undo log, deltas and retained batches of 13.3 s, which is an interval and a paced upload; estimated | 460 |
| Rolling bases | 120 |
| JVM | 400 |
| Total | 3,950, or 15.8 GB for four |

The target allows 3,625 MB. Reaching it needs smaller entries, or giving up the rollback to the durable checkpoint.

The rest of the 18 GB was the peak of the preload. Copies left its pages at 24 MB/s, so resident memory was still falling a minute later.

A worker with 29 MB of state has 75 MB off the heap in the benchmark, without retained batches: 62 of entries and copies, and 13 of logs, bases and partly used pages. We found nothing to remove.

## Changes

| Change | Evidence for it |
|---|---|
| Copies relocate up to four times as fast | The falling resident size above |
| The arrays of chunk bounds are smaller, and shrink | They had 1.4 KB per key group, and the old generation was at the marking threshold of 74 MB |
| No array per backup frame or block | 16 of the 90 MB/s that a worker allocated |
| A heavily changing key group may have 1/8 of garbage instead of 1/40 | Compaction in the profile. Part of this work is only deferred until the load falls |

They were timed only together. Two clusters ran at once, on 16 of 32 otherwise idle EPYC vCPUs each, with files on tmpfs, and the commits alternated. Each run had 25 s of steady load and one machine loss.
All were valid.

| | dd7d6515 | With the changes | dd7d6515, 3 collector threads | With the changes, 3 threads |
|---|---|---|---|---|
| Resident GB | 17.9, 19.9, 19.3 | 16.5, 16.9, 16.5 | 18.5, 19.6, 19.2 | 16.7, 16.4, 16.9 |
| Query p99, ms | 2.85, 2.90, 2.85 | 2.64, 2.56, 2.66 | 2.82, 2.83, 2.51 | 2.27, 2.53, 2.51 |
| Query p99.9, ms | 11.1, 8.4, 9.5 | 8.6, 8.5, 9.9 | 9.5, 11.8, 7.8 | 5.5, 5.8, 8.1 |
| Cores | 4.24, 4.26, 4.15 | 4.19, 4.13, 4.07 | 4.37, 4.26, 4.33 | 4.21, 4.26, 4.15 |
| Preload, million scans/s | 1.70, 2.27, 2.23 | 2.33, 2.33, 2.39 | 1.68, 2.25, 2.18 | 2.29, 2.39, 2.41 |
| Recovery, s | 0.63, 0.49, 0.51 | 0.46, 0.50, 0.43 | 0.56, 0.53, 0.47 | 0.54, 0.54, 0.49 |

The maximum rate was not measured again. The compaction threshold alone, in `ReplicationBenchmark PARCELS 187500 1024 2000000 1 8` on the busy machine, gave 458, 455 and 462 ns per event against 514, 427 and 465.
That shows no gain beyond the noise, and it costs 6% more resident memory while such a load lasts. It stays because the runs above include it.

## What did not help

- **Freeing the unused end of each key group's last chunk**, estimated to save 130 MB per worker. With 359 MB of state, allocated memory fell from 776 to 758 MB, but resident memory rose from 898 to 969 MB and kept rising:
  no entry chunk fits the gaps.
- **`-XX:ParallelGCThreads=3`** lowers p99 by about 0.1 ms. It is not the default, because these runs do not exclude a slower recovery.

The likely limit of the query p99 is the young collection: about 4.5 ms every 0.7 s on the busy machine, which is 0.6% of the time. Over half of what is still allocated is the job's events and values.

## A query p99 of 1 s at the maximum rate

Two drains in [roofline-measurements](roofline-measurements.md) had a p99 of 1,004 ms at a normal rate. Kafka's backlog shared a disk with the coordinators' logs. We put a `smoke` cluster on a file system of its own, and froze that twice for 3 s:

| Version | Query p50 / p99 / maximum, ms | Elections | Rollbacks |
|---|---|---|---|
| 6b98f0d, which had that result | 0.55 / 1,004 / 1,016 | 2 | 0 |
| Now | 0.55 / 3.6 / 17 | 2 | 0 |

A stalled disk stops the leader, and only the leader granted leases then. So queries waited until their deadline. [Quorum leases](quorum-leases.md) need no leader. The original logs are lost, so the evidence is this equal signature.

## The release against c92d8e4

0777f5f7 after `keyflow train`, and c92d8e4, each with its own generator and client. One cluster ran at a time, on 24 of 32 otherwise idle EPYC vCPUs, with files on tmpfs.
[docs/performance.md](figures-before-0.3.0.md#hardware-and-commands) has the commands. The runs are in their order, and all were valid, without a needless rollback.

| Commit | Seed | Recovery, s | Queries not good | Longest wait, ms | Cores | Resident GB | Query p99 / p99.9, ms | Freshness p99, ms |
|---|---|---|---|---|---|---|---|---|
| c92d8e4 | 752777536 | 0.400 | 9,223 | 490 | 4.30 | 18.3 | 3.01 / 9.6 | 26.0 |
| 0777f5f7 | 446558589 | 0.476 | 9,154 | 522 | 4.07 | 16.5 | 2.46 / 7.5 | 26.4 |
| c92d8e4 | 52371714 | 0.498 | 12,755 | 571 | 4.31 | 19.4 | 2.30 / 6.8 | 25.5 |
| 0777f5f7 | 553558479 | 0.444 | 6,385 | 466 | 4.18 | 17.3 | 2.45 / 7.0 | 26.5 |
| c92d8e4 | 530370238 | 0.471 | 11,280 | 541 | 4.30 | 19.1 | 2.24 / 7.5 | 25.5 |
| 0777f5f7 | 765366963 | 0.329 | 5,652 | 428 | 4.07 | 16.6 | 2.11 / 6.5 | 25.7 |

A drain of 60M scans with backups followed each run of 0777f5f7. c92d8e4 had none.

| Seed | Scans/s | Per CPU-second | Resident GB | Query p99 / p99.9, ms | Longest durable checkpoint, s |
|---|---|---|---|---|---|
| 584885350 | 2,436,153 | 314,748 | 21.8 | 26.9 / 44.0 | 7.5 |
| 393626103 | 2,676,182 | 350,057 | 22.5 | 30.1 / 52.7 | 6.0 |
| 451675206 | 2,858,368 | 372,232 | 21.0 | 27.4 / 44.3 | 4.2 |

The host withheld less CPU time as the series went on: 41, 24 and 2 s during the three runs of 0777f5f7 with their drains. Most figures improve in that order.
All three rates are below c92d8e4's 391,000 per CPU-second, which is from another series, so these runs show no gain in the maximum rate and do not exclude a loss.

## The published figures of 0.2.0

Each worker has a network namespace of its own, and a machine's loss drops all its packets. The busiest partition carries 22% of the scans. Version 0.2.0, after `keyflow train`, ran alternately
with c92d8e4 on [machine C](figures-before-0.3.0.md#hardware-and-commands). Each had three new clusters with one loss each, so every recovery ran cold code. In every run the checker found no violation, all 3M parcels
equalled the oracle, and no rollback was needless. [The journal](dense-with-backups.md#the-release-against-c92d8e4) lists each run.

| A machine's loss | 0.2.0 | c92d8e4 | Target |
|---|---|---|---|
| Recovery time, s | **0.44** (0.33-0.48) | 0.47 (0.40-0.50) | Median 0.4: **missed**. Maximum 0.7: met |
| Queries not good, thousands | **6.4** (5.7-9.2) | 11.3 (9.2-12.8) | 5: **missed** |
| Longest wait for a key, s | 0.47 (0.43-0.52) | 0.54 (0.49-0.57) | |

The difference in recovery time is within the noise. [Detection](../docs/failure-detection.md) is the largest phase, at about 0.3 s. Without `keyflow train`, a [slightly earlier commit](attempt-preview.md#dense-misses-its-targets)
took 0.49 s (0.46-0.55). In an [earlier series](machine-loss-benchmark.md#the-runs-on-dense), 4909ef5 took 2.13 s (2.04-2.76) and [`baseline`](baseline.md) 2.70 s (2.60-3.31),
with 74,000 and 101,000 queries that were not good. [Stock clients](../docs/stock-clients.md#longest-waits) have a table of their own.

The 20 s or more before the loss in the runs above.

| | 0.2.0 | c92d8e4 | Target |
|---|---|---|---|
| CPU of all workers, cores | 4.07 (4.07-4.18) | 4.30 (4.30-4.31) | |
| Resident memory for 5.5 GB of state, GB | 16.6 (16.5-17.3) | 19.1 (18.3-19.4) | 14.5: **missed** |
| Query p99, ms | 2.4 (2.1-2.5) | 2.3 (2.2-3.0) | 1.5: **missed** |
| Query p99.9, ms | 7.0 (6.5-7.5) | 7.5 (6.8-9.6) | 4: **missed** |
| Scan to queryable p99, ms | 26.4 (25.7-26.5) | 25.5 (25.5-26.0) | 25: **missed** |
| Mean durable checkpoint, GB | 0.57 | 0.58 | 0.65: met |
| Longest durable checkpoint of a run, paced, s | 3.2 (3.0-3.2) | 3.4 (3.4-3.4) | |
