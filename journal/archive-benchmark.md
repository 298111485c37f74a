# The archive benchmark

## The problem

`archive` has 100 million parcels that come and go, while several load processes check every answer without communicating. Preloading 3.2 billion scans would take hours.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which parcels are busy? | The ranks of `dense`, each of which a new parcel takes over after 240 s. The skew stays comparable, but a parcel of the last ranks gets only about 10 scans | Skew by age: the busiest parcel would change every 80 µs, so no key would be hot |
| When does a parcel expire? | By its index: imported parcels are aged as if created at the run's rate, and an eighth never gets a late scan. Only those are checked for absence | A time for each parcel in the oracle, with answers that may be either present or absent near it |
| How does a load process learn the expiry's progress? | A binary search for the oldest parcel at its start | A time passed from the import, which assumes how a restore counts the time between them |
| How is the state generated? | The scans' JSON through the job's own codecs, into the library of `keyflow savepoint import` | JSON Lines files: 500 GB at full size |
| Further runs on one cluster | None: each starts from a savepoint | Reading 100 million counts first |

## What failed

- Scaling a worker's memory as 500 MB and 500 bytes a parcel left 43 MB of capacity at 400,000 parcels on three workers, because the JVM took about 450 MB. After a loss the survivors had no room for backups, and segments had about one key each. It is now 700 MB and 400 bytes.
- The checker packed the attempt into 19 bits. A cluster that starts from a savepoint has an attempt of over a million, so the first run reported a million false violations.
- The savepoint was deleted when the cluster had started, which is before its restore has finished.

## A first small run

400,000 parcels, 3 workers of 753 MB, 4,000 scans/s and 1,000 queries/s, with all processes on 4 cores of a shared machine at a load average of over 100. One run, whose times say little.
It was valid: 313,549 parcels, 44,793 histories and 3,160 expiries matched the oracle.

| Figure | Value |
|---|---|
| Cold keys; their compressed size; state in memory | 383,954; 462 MB; 51 MB |
| Workers' disks, for two copies; the store | 1,551 MB; 594 MB |
| Query p99, active and delivered parcels | 232 and 272 ms |
| A machine's loss: all keys served; protected again | 1.0 s; 16 s |
| A restart of all nodes: a leader; all keys served | 21.6 s; 35.0 s, with 37 MB of blocks from the disks and 7 MB from the store |

In both runs with a restart, the final check took about as long as that outage. The probable cause is that the TTL does not count an outage, so the check waits for the last expiries. It waits for at most two minutes, so longer outages in one run may give a false violation.

## A fiftieth of the parcels

Three valid runs of 7aabc136 on one idle machine of 32 cores, with a local directory as the store and an unlimited page cache. [archive-fleet](archive-fleet.md) has the full size.

```sh
keyflow bench --profile archive --parcels 2000000 --workers 12 --partitions 12 --scan-rate 40000 --query-rate 12000 --clients 16 --duration 20s --fault lose-machine
```

| Figure | Median and range |
|---|---|
| Recovery time after a machine's loss; protected again, s | 0.32 (0.28-0.36); 7.3 (6.9-8.5) |
| `location` p99, hot and cold, ms | 2.1 (2.0-2.3) and 4.3 (4.1-4.4) |
| `history` p99, hot and cold, ms | 2.7 (2.6-2.8) and 4.1 (4.1-4.7) |
| The workers' disks and the store, for 2.3 GB of compressed cold state, GB | 4.9 and 2.8 |
| Resident memory and CPU of all workers | 4.8 GB, 5.3 cores (5.0-5.4) |
