# Restarts and fallbacks

## The problem

A restart of 200 workers took 103 s: 21 s to join, 33 s waiting for 8 workers of a lost machine, and 41 s restoring. With 1,000 workers, a fallback took most of a minute and its reads timed out.
The store delivers 0.4-0.5 GB/s in large reads. That is the roofline: 18 GB need at least 36 s, and a restart within 20 s can read about 6 GB.

## Options

| Cause | Change | Its own gain |
|---|---|---|
| Any missing worker cost 30 s | The wait is proportional to the missing fraction | 3 s with 4% missing |
| Members that return at other addresses look like a network fault | No such wait if no member has reached this leader, and enough new workers have | Simulated: 10.2 s, and now under 6 s |
| Each worker read the whole manifest, about 3 MB at 1,000 workers | Sections by key group | Two reads, with at most 256 of 24,000 objects |
| Batches of 64 key groups each read every object | Batches of 64 MiB, and small objects in one request | See the measurement |
| A lost share had 8 successors | One above 64 workers. A restart keeps whole shares | 40 lost workers have 40 readers instead of 320. Each has twice its load until a rebalance or a join |
| Reads included superseded blocks | Blocks are ordered by the age of their base | In a model of one of 200 workers in the steady state: 71 MB, and now 56 MB, for 51 MB that are needed. Not measured on a cluster |
| A failed read discarded its batch, and concurrency grew with the cluster | Reads are repeated singly, and a cold start shares one limit | Unit tests only |
| Retention and each new leader listed every object | About one page per checkpoint; a listing that starts after the log's last upload | Calculated: 24 or more pages each at 1,000 workers |

Rejected:

- **Hashed prefixes** for S3's request rate. S3 partitions a prefix only gradually under load, and a cold start is one burst. Pacing works at once, but 50,000 reads then take 11 s.
- **The leader sends each worker its chains.** That needs a message and its failure handling, and makes a fallback depend on the leader's access to the store.
- **Indexes in the manifest.** It would grow by megabytes at every cluster size.
- **Batched deletions.** S3 does not charge for DELETE, and not every compatible server has the batch call.
- **One object per machine** would remove most PUTs, which are 94-99% of the cost. It was not built: it needs a second transfer of every snapshot.

## Measurement

SIGKILL of every node: 10 workers, 150,000 parcels (278 MB), 20,000 scans/s and a checkpoint every 4 s. MinIO was behind `SlowStoreProxy`, at 25 MB/s or 1,000 requests/s.
The versions alternated on one machine whose load average rose from 50 to 280 on 32 cores, so only the counts and the restore, which the store limits, are comparable. Every run matched the oracle.

| | c92d8e4 | Now |
|---|---|---|
| GET requests | 2,416; 2,355; 2,305 | 226; 224; 220 |
| MB read | 208; 211; 213 | 224; 225; 218 |
| Restore, s | 12.7; 11.2; 12.6 | 9.9; 10.0; 10.6 |
| Last join to the attempt, s | 2.9; 1.0; 4.3 | 3.6; 5.7; 8.3 |
| Recovery time, s | 34.1; 22.8; 52.0 | 23.5; 30.8; 62.9 |

These workers have 1,638 key groups each. With 82, the requests fall by about a third, or two thirds if the objects are small. Reading small objects whole costs about 5% more bytes.
Each run first loaded a backlog of 4.8M scans through that store, and no checkpoint was aborted.

The store proof now precedes the attempt, with one HEAD and one PUT per worker, and that phase became 0.7-4.7 s longer. A takeover's challenge is not on a restart's path.
We guessed that loading the S3 client was the cause, and made a first request at the worker's start. The phase then took 7.8, 5.1 and 2.0 s at the highest load, so the change was dropped. It deserves a quiet machine.

## A restart of 168 workers on separate machines

It served after 42 s, with 2,000 clients querying throughout. The target is 20 s. `recovery.initial-worker-count` was 200, and 32 workers had been lost earlier.

| Phase | Duration | Cause |
|---|---|---|
| Election | 12.5 s | The start-up gate needs all three coordinators, and the hypervisor withheld 1.5-2.5 of the 4 cores of one. It reached `node_started` after 4.2 s, the others after 1.6 and 2.1 s |
| Wait for workers | 9.9 s | 16% of the configured workers counted as missing, which costs 9.6 s |
| Restore | 12.3 s for the last worker | 5.5 GB at the store's roofline |
| Replay | 7.6 s | The input of about 45 s, including the phases above |

**The wait.** A durable checkpoint now records its worker count, and a restart that has as many waits 1 s. Simulated with 16 of 20 workers: 12.5 s, and now under 3 s.
The last attempt's size would have needed no new field, but it was 37: the leader had started two attempts while the nodes were being killed.

**The election.** We suspected the clients' handshakes, but the coordinator without stolen time used under 2 cores from its fourth second. Their share was not measured.
On one busy machine, without clients or an ahead-of-time cache, a coordinator needs 11 s of CPU time until the election, half of it in the compilers.
A log of 3,911 entries with 200 splits takes 0.65 s of that to replay, and a member used to finish it before any poll. Now it only waits for its cluster ID.
Seconds from the last `node_started` to the election, with TLS, in alternating runs at a load average of 70-100:

| | Before | Now |
|---|---|---|
| Three equal coordinators | 2.9; 2.8; 3.2; 3.8 | 2.7; 2.5; 3.0; 3.5 |
| One confined to two shared cores | 4.1; 4.7; 4.3 | 3.7; 3.9; 3.0 |

An empty log took 1.8 s in one run. More frequent snapshots could gain that remaining second, but were not tried: their fsyncs block the thread that applies a recovery's entries.

## The slower restart of 0.2.1

A restart of all nodes of `dense` took 19-22 s with 0.2.1, and 11-12 s with 0.2.0. One run of each version with 100,000 parcels, on four cores of a saturated machine, gave these phases:

| Seconds | 0.2.0 | 0.2.1 | 852415c8 |
|---|---|---|---|
| From the attempt to the end of the restore | 4.2 | 4.0 | 6.4 |
| From there to the end of the replay | 2.6 | 5.5 | 1.5 |
| Recovery time, mostly the starved JVMs' start | 53 | 43 | 66 |

That points to the replay, which 0.2.1 ran under the replay clocks that have since been deleted. The restore now also applies the checkpoint log. These runs are too noisy to confirm either, and the restart was not repeated on a quiet machine.

## A fallback of 940 workers that did not end

With 54 MB per worker and 8 MinIO servers, a job did not serve in the three minutes after a fallback. Of its five attempts, three added workers without state, and two followed the loss of a machine.

| Suspected cause | Finding |
|---|---|
| The survivors' rollback | A median of 0.1 s, and at most 0.7 s, also soon after handoffs |
| Memory limits | Workers with a capacity of 63 MiB restored within 0.4 s |
| The store | The 19-20 successors of a lost machine read their shares in 1.1-3.0 s; 1.1 GB take 2.2-2.7 s at the roofline above. The 82 readers of the first attempt took as long. No worker logged a failed read, and from the fourth second the servers averaged under 1 core |
| The replay | The status named the busiest partition, but at nearly the same offset in each attempt, while members were still restoring. No attempt reached the end of its restore, so the replay's speed was not measured |
| Workers without state | **They took 12-147 s, and some had not finished when the run ended** |

Such a worker assumed a cold start, and took 1/940 of the cluster's limits: 4.8 reads per second, one at a time. It also needed many reads, because a join takes key groups from many owners, each with its own objects.
One attempt moved 435 key groups from 206 owners to 20 workers. The hypervisor withheld much of these machines' CPU time, but one was still restoring for over 60 s after that had stopped.

| Option | Result |
|---|---|
| The leader's repeated `ClusterState` has the number of members that are still restoring, and they divide the limits | Chosen. It adds no message, and arrives within 250 ms. In simulated time without store latency, one of 20 readers among 1,000 members reads 60 objects within 0.6 s of that message; the former rate needs 13 s. Not measured on a cluster |
| The attempt records how many members gain key groups | Not built: it needs a stored field, and misses the members that are still reading for an earlier attempt |

Workers that keep some state still share no limit. The number of requests still grows with the former owners of a worker's key groups.
