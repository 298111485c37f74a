# The archive at full size

## The question

One machine holds about 4M parcels, and its page cache then has every segment. So these questions need separate machines:

1. Do 50 workers of 1.5 GB, page cache included, carry 100M parcels at 400,000 scans/s and 120,000 queries/s, with every sampled parcel exact?
2. What does a cold query cost when it reaches a disk?
3. How long do a machine's loss, the protection after it, a second loss meanwhile and a restart of all nodes take?

## The calculation before the run

| Resource | Needed | Planned |
|---|---|---|
| Segments | 97M records of 1.15 KB: 112 GB | |
| A worker's memory | 140 MB of stubs and 65-105 MB of active parcels, twice | A share of about 260 MB for each copy |
| The workers' disks | 9 GB on each of 25 machines | 32 GiB each |
| The store's disks | The savepoint and its restored copy: 230 GB, or 300 with parity | 16 machines without parity |
| The store's traffic | 112 GB for the import, 224 for the restore and 224 for the downloads: 23 minutes at the 0.4 GB/s of earlier fleets | Each object on one machine, and clients spread over all |
| The restore | 112 GB through the leader: 6-12 minutes | No worker or load machine exists meanwhile |
| The store's requests | 150-300 segments a second, with four requests each | |
| Kafka's disks | Up to 70 MB/s | A retention of 5 minutes |

The store was MinIO with one erasure set of two directories on each of 16 machines of 4 cores, so it had no redundancy. Coordinators reached it through HAProxy. Nodes had TLS and the caches of `keyflow train`.
Each worker had a cgroup of 1,500,000,000 bytes. The 20 load machines had 4 cores each, and were the best of 23; no other machine was selected.

## Run 1: seed 43101, invalid

The workers' 25 machines had 4 cores. The build was d9f6816a, with one object for each segment and offloads of half a key group.
All 3,909,826 sampled parcels equalled the oracle, and no answer violated a promise. The hosts withheld 7 of the workers' 100 cores, 6 of the store's 64 and 6 of the load's 80. It cost 103 core-hours.

| Phase | What happened |
|---|---|
| Load at 1.5 GB | The lag grew by a second each second. A JVM took 560-620 MB instead of the planned 450, so the share fell from 277 to 105-256 MB, of which stubs took 122. A worker kept 22,000-54,000 of its 60,000 active parcels hot, and loaded up to 1,900 a second |
| The limit raised to 2.25 GB | The job caught up 138 s of input in about 25 s |
| The next three minutes | The tunnel took 1.1 cores of each machine, so query threads waited for a core, and 16 machines counted as degraded. Their backups moved, which meant up to 48 GB of pending downloads, whose CPU time degraded the next machines |
| A machine's loss in that state | All served after 1.4 s, and were protected after about 50 s. There were no 10 good seconds |
| A restart of all nodes, at 1.5 GB again | All served after 29 s, but the job did not catch up. 42% of the blocks came from the store, because key groups had just moved |

Three drains of a degraded machine ended in a rollback, after 60 s in which their handoffs had not finished. A handoff now waits for its downloads, 4.5 GB for each machine.

## The question for run 2

Run 1 fell behind at 1.5 GB, on worker machines whose 4 cores were saturated. Do packed segments, offloads of an eighth of a key group, and machines of 8 cores carry the load with that memory?

## Run 2: seed 43207, invalid

The build was a2b31d4c with the two changes to the restore below, and all settings were the defaults. Packs, the smaller offloads and the cores changed together, so their separate gains are unknown.
The hosts withheld 24 of the workers' 200 cores, 9 of the load's 80, 7 of the store's 64 and 4 of the coordinators' 18. It cost 168 core-hours.

All 4,076,021 sampled parcels, 49,717 histories and 9,978 expiries equalled the oracle. No answer violated a promise, no rollback was needless, and the generator kept its schedule.
**The only reason for its invalidity is that the restart had no 10 good seconds in 127 s.** It was not repeated without the restart.

### The steady state

96 s, after 215 s of warm-up, with 46-48 serving workers: hosts had degraded four machines in the warm-up. Hot means an active parcel, and some of those were on disk too.

| Figure | Value |
|---|---|
| Parcels; of those, cold | 100.9M; 98.1M |
| Good queries; seconds that were not good | 99.90%; 16 |
| `location` p50, p99, p99.9, ms | 2.7, 40.7, 98 hot; 3.2, 45.8, 110 cold |
| Scan to queryable, p50 and p99, ms | 73, 160 |
| A worker's limit for its own state; its anonymous memory; its page cache, MB | 225 (190-244); 1,020; 430 |
| A worker's loads a second; its reads of segments | 570 (up to 1,150); 1,020 |
| A machine's reads from its device | 530 a second, of 0.2 ms. The host may have cached them |
| Segments written to the store; of those, compactions | 41 MB/s; half |
| A saved checkpoint | 110 MB in 0.53 s. The longest gap of the whole run was 25 s |
| Cores: workers, their machines, the store, the coordinators | 31, 57, 6, 1 |

### The faults

A lost machine was replaced with an empty disk after 70-100 s. "Protected" is the first status after the fault in which every key group has its backups and their segments.
The report's `protected_seconds` needs that to last until the next fault, which drains of other machines prevented: it gave 38 s, none, none, 98 s and 118 s.

| Fault | `serving_seconds` | Recovery time, s | Protected, s | Not good until the repair | Remark |
|---|---|---|---|---|---|
| Loss 1 | 0.53 | 0.47 | 17 | 6,816 | |
| Loss 2 | 0.57 | 0.51 | 43 | 22,116 | During a handoff |
| Loss 3 | 0.75 | 3.4 | 26 | 98,427 | Timed for a checkpoint's completion, which it missed. 65,000 came in one burst 38 s later, when another machine was degraded |
| Two losses, 5.6 s apart | 0.83 and 0.82 | 70 | 32 | 54,996 | 1,270 key groups were unprotected at the second. Both attempts used backups. 42 workers remained, with a lag under 200 ms |
| SIGKILL of all nodes | 19.9 | None | 97 | 3,924,058 | Fresh after about 40 s. Then about half of the seconds had over the 120 late queries that are allowed |

### Where the time goes

A loss, in ms after the cut, as medians of the four first losses. The shares are those of the worker machines' cores.

| Phase | Half | 90% | Last | Computing | Kernel | Disk | Withheld | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| Has the attempt | 351 | 358 | 370 | 11% | 18% | 1% | 10% | 60% | The timeout of 340 ms |
| Has rolled back | 366 | 382 | 401 | 32% | 20% | 0% | 10% | 37% | The keyed task, which ran for 57% of the time |
| Has its lease | 418 | 423 | 432 | 30% | 19% | 0% | 10% | 41% | The lost leases |
| Has caught up, and serves | 460 | 494 | 538 | 25% | 22% | 1% | 11% | 42% | The replay, with its cold keys. In three losses, the last worker's host withheld 39-56% |

So no phase waits for the cold state's size: the limit of 260 ms and the timeout are [those of `peyto`](where-the-time-goes.md).

| The restart, s after SIGKILL | |
|---|---|
| The last JVM has started; a leader is elected | 4.2; 3.6 |
| The attempt starts | 7.7 |
| The first and the last worker have their state: 6.1 GB from the disks, 0.2 from the store | 8.0; 14.7 |
| All serve | 18.8 |
| The lag is under 1 s | About 40 |
| Protected, after about 150 GB of downloads. Two machines were drained meanwhile | 97 |

| Loading the archive, s | Run 1 | Run 2 | |
|---|---|---|---|
| Import, on the store's 64 cores | 121 | 107 | |
| The leader verifies 5 GB of blocks | 94 | 14 | Now 8 objects at a time |
| It copies 112 GB of segments | About 320 | About 355 | 320-400 MB/s each way, through one machine |
| It copies the blocks | About 100 | About 25 | Now 8 at a time |
| It scans the restored state for held events | About 190 | 0 | Now only if the replaced state has any |
| The workers serve | About 10 | About 10 | They read only stubs and active parcels |
| They have 224 GB of segments | Over 110 | Under 110 | About 2 GB/s |

## What stands in the way

1. **Backups ignore the disks after a restart.** `CachedShares` places only owners, and nothing tells the leader which backups' segments a disk has. The downloads that follow compete with the catch-up and the queries. This is `backups-move-in-restart`.
2. **The JVM takes 40% of a worker of 1.5 GB.** Stubs take over half of the remaining share, so a worker with a quarter more key groups keeps only part of its active parcels hot. Stubs of 32 bytes, or fewer and larger workers, would remove most loads.
3. **A degraded machine's drain now moves gigabytes**, and took up to 70 s instead of 3-8, during which its queries are late.
4. **The leader copies a restore's segments.** That would take an hour for 1 billion parcels. Its status meanwhile says only that a restore has begun, with no progress.

## Wrong guesses

- The manual said that the import's `--start-at` is the time at which the cluster is ready. The job's clock starts with the restore and stands still until workers run, so the load would have waited for the restore's whole duration again.
- We expected the store to be the limit. With each object on one machine, MinIO took 1 GB/s and delivered 2 GB/s, five times the earlier fleets' rate.
- The first rehearsal hung for a minute in a request that created the bucket while MinIO was starting. The scripts now repeat that request with a timeout.

Flink and Kafka Streams with RocksDB were not measured on this workload.
