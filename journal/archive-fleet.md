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

The workers' 25 machines had 4 cores. The build was main after "Wait for segment downloads before a copy counts as protection", with one object for each segment and offloads of half a key group.
All 3,909,826 sampled parcels equalled the oracle, and no answer violated a promise. The hosts withheld 7 of the workers' 100 cores, 6 of the store's 64 and 6 of the load's 80. It cost 103 core-hours.

| Phase | What happened |
|---|---|
| Load at 1.5 GB | The lag grew by a second each second. A JVM took 560-620 MB instead of the planned 450, so the share fell from 277 to 113-256 MB, of which stubs took 122. A worker kept 22,000-54,000 of its 60,000 active parcels hot, and loaded up to 1,900 a second |
| The limit raised to 2.25 GB | The job caught up 138 s of input in about 25 s |
| The next three minutes | The tunnel took 1.1 cores of each machine, so query threads waited for a core, and 16 machines counted as degraded. Their backups moved, which meant up to 48 GB of pending downloads, whose CPU time degraded the next machines |
| A machine's loss in that state | All served after 1.4 s, and were protected after about 50 s. There were no 10 good seconds |
| A restart of all nodes, at 1.5 GB again | All served after 29 s, but the job did not catch up. 42% of the blocks came from the store, because key groups had just moved |

Three drains of a degraded machine ended in a rollback, after 60 s in which their handoffs had not finished. A handoff now waits for its downloads, 4.5 GB for each machine.

## The question for run 2

Run 1 fell behind at 1.5 GB, on worker machines whose 4 cores were saturated. Do packed segments, offloads of an eighth of a key group, and machines of 8 cores carry the load with that memory?
