# A fallback that reads only what is lost

## Problem

After the loss of two of the four machines of `dense`, the survivors read half of the state from the store, 2.75 GB, and that ended 1.4 to 2.2 s after the fault. Yet they held two thirds of it as backups.
Those were up to a second ahead of the durable checkpoint, and a copy cannot roll back, so they were freed.

## Where the time went

One thread loaded 4,096 key groups (369 MB of state) from a file store, with 8.9 blocks each, on a shared machine:

| | Bytes | Time once compiled | First load of the process |
|---|---|---|---|
| Bases | 285 MB | 0.23 s | 1.4 s |
| Deltas | 224 MB | 0.67-0.75 s | 0.8 s |

A delta costs 3 ns per byte and a base 0.8. The first load also pays for new pages and compilation.

| Option | Result |
|---|---|
| Apply all blocks of 16 key groups together, so that they stay in the cache | Deltas took 0.52-0.58 s, but the whole load 1.3 s instead of 1.0, because of 48 times as many reads. Rejected |
| Start reading during the preview | At most 0.15 s, and every false suspicion of two machines would load gigabytes. Not built |
| An undo log for copies | It would add to the cost of every scan. Not built |
| **A copy applies blocks only once they are durable** | Chosen. The store supplies a third as much on `dense`, and a quarter as much with four partner machines |

## Design

The holder kept those deltas anyway, after applying them, so that a promoted key group can continue the checkpoint log. Keeping them unapplied takes the same memory and saves that copy.

The cost moves to a single loss: a promotion first applies about a second of the lost owner's deltas. So a session defers at most 8 MiB, about 25 ms of work, and the sessions of surviving owners catch up only at their first barrier, after the job serves again.

The leader does not know which copies are still at the durable checkpoint, and need not. It assigns lost key groups to their listed backups, and a worker reads from the store whatever it does not find.
That covers a slow store, a handoff, a holder that is short of memory, and a promotion that a second loss has interrupted.

## Result

Three alternating runs of commits a6448d56 and 852415c8 on `dense`, on 32 otherwise idle cores, with ahead-of-time caches. All were valid. Other changes lie between the two, R4 among them.

| | Before | After |
|---|---|---|
| Two machines, s | 2.22, 2.52, 2.15 | 1.44, 1.63; and 0.41 for two that shared no key group |
| The restore ends after, s | 1.64-2.03 | 1.17, 1.24 |
| One machine, s | 0.35-0.59, median 0.46 | 0.36-0.49, median 0.47 |
| From the rollback to the promotion, ms | 5 | 5-50 |
| Cores of all workers | 4.14, 4.37, 4.30 | 4.19, 4.38, 4.79 |

The target of 1.5 s is met in one run of two. The 50 ms were the deferred blocks, which the holder applied only when the tasks asked for the copies. It now starts with the attempt, during the rollback; that was not timed.

## An idle job's manifest

An idle job writes no entry, but still one manifest every `checkpoint.interval`. Omitting it was considered and rejected. It saves the job's time, which a TTL needs after a restart, and it is followed by the check of the store's owner.
The example alert on the checkpoint's age, and scripts that wait for the next checkpoint, also rely on it. It is one PUT in 10 s at any cluster size.
