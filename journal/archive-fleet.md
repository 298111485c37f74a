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

## The question for run 2

Run 1 fell behind at 1.5 GB, on worker machines whose 4 cores were saturated. Do packed segments, offloads of an eighth of a key group, and machines of 8 cores carry the load with that memory?
