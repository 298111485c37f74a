# Which keys wait in a recovery, and for what

## Problem

On a noisy fleet, the median survivor had rolled back and replayed in 30-45 ms, and all keys then waited up to 1.5 s for the slowest worker.
On `dense`, the attempt was committed 350 ms after the loss and served after 470 ms.

## Unchanged keys (R4)

A rollback collects the hashes of the keys that it undoes, so the steady state pays nothing. The set also has adopted and returning key groups, and the timestamp up to which keys had expired.
It lasts until a *replay marker* and the due timers, across any number of attempts. With the benchmark's skew, half a second changes the key of about a quarter of the queries (calculated).

| Option | Result |
|---|---|
| A flag in each entry | Not built. Removed and never created keys have no entry |
| Answer changed keys with their value from before the rollback | Not built. A replay can omit a timeout (T3), so a read could go backwards within the new attempt (P5) |
| Release each changed key when its own records are back | Not built. Versions cannot tell old records from new ones, so it needs a log of every record's origin. With one slow machine of 25 it would cut the waiting queries from 28% to 9% (calculated), but not the recovery time, which promoted keys set |
| Let a query for a changed key wait on its connection | Kept for stock clients. Replies are in order, so on a shared connection it delays all other keys. The Java client gets a refusal, and keeps reading |

The simulation compares every early answer, and every answer in an attempt's first second, with all earlier ones. Its first version also compared timers across owners, and failed 9 of 300 seeds:
a lost owner's watermark can be ahead of its successor's. Mutations, on seeds with backups and `source.serve-while-behind`:

| Mutation | Found by |
|---|---|
| No wait for due timers | The 4th seed |
| The rollback records no key | The 10th |
| A source's marker precedes its replay | The 14th |
| A rollback forgets the previous one | The 16th |
| No mark for an adopted key group; for a returning one | No seed in 4.5 CPU-minutes each. `RolledBackKeysTest` has these cases |
| A missed attempt is ignored; an unfinished replay counts as sent | The same. `DataflowCatchUpTest` has them |

Wrong at first:

- An unchanged key kept its earlier lag although the attempt had added a split with a backlog. One seed in 2,000 found it.
- An expired key came back from the end of the replay until the next barrier. An independent record of clients found it. The replay now regains the earlier source time, up to the restored job time.
- Event-time timers waited for their watermark to be confirmed again by a listing of the splits. In 12 simulated losses, the replay ended after 147-487 ms, and after 9-31 ms once it regained the earlier watermark.

## What a replay waits for

No earlier answer can reflect more than a source task has sent. So the marker of a split that stays with its task follows the replay buffer, and only the lost splits need a reply from Kafka.
[An earlier entry](attempt-preview.md) rejected this because it weakens R2. It does: a recovery may now serve without input that had arrived but was never applied, within `source.catch-up-lag`.

**The slowest machine is still awaited twice.** Its sources must send their replay, and no lease is granted until it has released its own or that has expired (P4).
In 12 simulated losses with 200 workers, five of the 25 machines stopped for half of the time, in bursts of 10-250 ms, and were not drained yet. The first lease came 54-231 ms after the commit (median 147).
The median worker had caught up at most 11 ms later in eight losses, and 52-142 ms later in four.

So the release is the larger wait, and R4 does not shorten it. Sending retained records to a suspect's backups during the preview would remove only the smaller one, and was not built.
Grants that end with the suspect's own lease would limit the larger one to about 160 ms (calculated), and risk refusals at each wrong suspicion. Draining such machines removes both waits.

## Where the time of `dense` goes

After the commit, the 8 cores are saturated. By the steady state's costs, 150 ms hold about 0.56 CPU-seconds of undo and replay, and 0.9 of new input, queries and compilation.
Profiles of a reduced `dense` on a shared machine, four losses, gave the compilers 31-41% of the samples, and showed:

| Finding | Change |
|---|---|
| With an ahead-of-time cache, `BatchPacker.unpackBatch` was interpreted throughout the first recovery. The cache raises the thresholds of methods that were cold in training by factors of 100 and 250 | A lower threshold in `worker.jvm`, with which it is compiled before any fault. The same did not get the undo loop past the first compiler, because its warm-up ends too early |
| The check for rolled-back keys brought a second class to the call site of reads, and discarded their compiled code | It shares the reads' instance |
| Input from the 200 ms between the preview and the commit is applied, undone and applied again | A busy worker pauses its input from the preview until the replay marker. A small worker does not, because a wrong suspicion would cost more freshness than its replay takes |
| All reads that a client moves to a promoted owner were refused and sent again | They wait in the client |

Full `dense` with caches on a quiet machine, three alternating runs of two losses:

| | Before R4 (a6448d56) | R4 and the earlier marker (852415c8) |
|---|---|---|
| Recovery time, s | 0.46, 0.35, 0.35, 0.59, 0.47, 0.47 | 0.36, 0.37, 0.46, 0.48, 0.49, 0.47 |
| Queries not good, thousands | 8.7, 4.5, 5.3, 13.1, 7.4, 5.6 | 4.9, 4.2, 5.7, 9.2, 7.7, 6.6 |

R4 alone gains nothing here, because a quarter of the keys are promoted. With 500,000 parcels, where nearly every queried key has changed, its first version was slower:
0.51-0.87 s against 0.52-0.64 s, in runs whose generator was late.

The four changes of the first table were timed only together, among other commits, in the same way with nine losses each:

| | 852415c8 | With them (7da9a2b3) |
|---|---|---|
| Recovery time, s | 0.38, 0.58, 0.41, 0.41, 0.50, 0.54, 0.35, 0.43, 0.47; median 0.43 | 0.46, 0.45, 0.37, 0.42, 0.43, 0.42, 0.38, 0.54, 0.39; median 0.42 |
| Medians: all serve after; rollback after the commit | 509 ms; 56 ms | 483 ms; 36 ms |
| Median of the queries not good | 6,500 | 5,600 |
| Workers' cores in the steady state | 4.39, 4.58, 4.08 | 4.72, 4.65, 4.37 |

The ranges overlap, and **the target of 0.40 s is missed**. The estimate had been a gain of 70 ms. The higher steady load is not explained: none of the four changes runs there.
Not tried: large workers without uncommon traps, and taking the backups' copies during the rollback instead of after it.

## One busy partition

On the fleet, a partition in a burst lagged by 1.6-2.2 s. The first guess was its decoder. But one thread of a small worker read 155,000 scans/s with a quarter of a core, on a shared machine.
The cause that could be reproduced is flow control: each router divided its queue evenly, so the busy input had credit for 215 ms, and any longer stall of any machine or barrier stopped it.

The data plane in virtual time, with 200 workers on 25 machines, 250,000 scans/s over all other partitions and four barriers a second. Four machines stop for half of the time. One seed each:

| Longest stop | Reader's lag, median and maximum, with even queues | With queues by traffic |
|---|---|---|
| None | 0, 5 ms | 0, 5 ms |
| 250 ms | 0, 20 ms | 0, 5 ms |
| 600 ms | 126, 601 ms | 0, 241 ms |
| 1 s | 1,098, 2,525 ms | 55, 1,495 ms |

A worker with two cores can now also decode one split on both, for machines that are several times slower. That gain is not measured.
Placement is unchanged: the heaviest unassigned split already goes to the lightest reader.
