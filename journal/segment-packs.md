# Packs of segments

## The problem

A segment holds one key group, and there are 16,384. With 100 MiB of state memory on three workers, a segment had about 4 KB, and each cost one write, two size requests and a read for each backup.
The store's request rate then limited the input. A loss made it worse: the survivors keep a third less of each key group hot, so more keys are loaded and each segment is smaller still.
One such run stayed stale for 99 s after a loss ([state-on-disk](state-on-disk.md#what-failed)).

## Options

Only the last was built.

| Option | Result |
|---|---|
| More concurrent writes, or all of a key group's hot keys in one offload | The first leaves the number of requests, and the second gains a factor of two and evicts the active keys |
| One segment with the records of many key groups | A task's backups are on four to eight holders, each of which would keep the whole file. So would both sides of every handoff |
| The position in the pack as part of the nonce | It leaves about 40 random bits, which would collide within years |
| The leader compacts packs, because only it knows all references | It would need each worker's live bytes for each pack, and a protocol for the rewrite |
| **A pack is the concatenation of segments, and each stays a file of its own on the disks** | A segment's ID gains its offset and the pack's size. Manifests, retention and savepoints see only objects, and a holder reads one range |

The checksums cover the offset in the pack, which is known only when all copies have ended, so they are computed last. A pack of one segment is a plain segment, and has the earlier format.

An owner bounds the store's garbage without help. It counts everything in a pack that is not its own live record as garbage, and rewrites its emptiest packs once that exceeds 40% of all its objects.
After a handoff, both owners overestimate and rewrite their parts once. A threshold for each pack by itself was rejected: size tiers empty the young packs anyway, and it would copy their rest just before that.

## Measurements

`keyflow bench --profile dense --workers 3 --parcels 150000 --scan-rate 8000 --query-rate 500 --set worker.state-memory=100MiB --fault lose-machine`, with all processes on 4 saturated cores of a shared machine. One run.
Every scan can reach any parcel, so the active keys do not fit. The earlier figures are from another day, with the workers on two cores.

| | One object for each segment | Packs |
|---|---|---|
| Bytes for each write to the store | About 4 KB | About 650 KB |
| Stale after a loss | 99 s, and over 120 s; invalid | 19 s; valid, and every parcel exact |

## What the full archive showed

The first run with 50 workers of 1.5 GB kept 25,000 to 45,000 keys hot in each, of 60,000 active ones, and processed 260,000 of 400,000 scans/s. Three causes were changed together, and their gains were not measured separately.

- An offload took half of a key group's hot bytes, so the oldest remaining key was at times only half as old as the memory allowed. It now takes an eighth, but 16 KiB if that is at most half.
- A worker subtracted its backups from its state memory. They are measured with their unreclaimed space and its own state without, and some holders get more than the mean, so limits fell to half.
- The heap grew to 280 MB, and a quarter of each byte of the JVM comes out of the hot keys. G1 grows the heap for large arrays, so a pack takes only 768 KiB of memory.

## Garbage under churn

In the run above, the disks had 3.2 times the live cold state and the store 5.5 times, at 12 MB/s of segments for 95 MB of it. Compactions were not the cause.

- A disk kept every unused file for 20 s. A file that its key group no longer refers to now goes once the durable checkpoint has advanced in four different seconds. Files of key groups that have left still wait, because a seed may be repeated.
- The store keeps what the retained checkpoints refer to, which is all that was written in the last 30 to 40 s. Only a lower `checkpoint.retained-count` changes that.

That run was not repeated after the change. A reduced `archive` (200,000 parcels, 2 workers, 1,500 scans/s of which 5% are late, 130 s) ended with segments of 1.15 times the live cold state on each disk and in the store.
It loaded or expired only about a tenth of that state, so it does not show the bound of a long run.

## Protection includes the download

A copy without its segments is still promoted, because reading cold keys from the store is better than a fallback. So the log lists it as before, and each holder reports beside that which key groups it has downloaded.
The report names the complete key groups and not the incomplete ones, since a holder that has not yet applied a seed knows of nothing that is missing.
At first the report followed three timers of a second each, and the random simulation switched a quarter fewer handoffs. It now follows the seeds and the downloads.

## The share of a large worker

Giving all workers the smallest one's share would make ten large workers offload because of one small one, although they can back each other up.
The leader instead finds the greatest limit for which the machines can hold all copies, each with at most one of every key group.

## Small workers

Two workers with `worker.memory-limit` of 520 MiB got 300 MB of values of 100 KB, at about 30 MB/s. In each of three runs, the JVM grew from about 256 to 450 MiB, which left 52 MiB, and both dropped their backups until the input ended.
The live heap was 35 MB of 228 MB. With `MinHeapFreeRatio=10` and `MaxHeapFreeRatio=40` it had 180 MB, and the backups were dropped too. This remains a known issue.
