# Deltas and in-memory rollback

The machine and the benchmark are those of [keyed-state.md](keyed-state.md). Figures are for one of four workers, on one thread.

## No redo log

The first design appended a redo record and an undo record for each event: about 320 bytes, so 320 MB per interval, and more during a
replay. It was not built. A list keeps the length of what remains from the last barrier instead. A delta is read from the changed
entries, and the undo log gets only bytes that existed at the barrier. A hot key then costs at most its own size per interval.

| Per checkpoint | Full snapshots | Deltas with a rolling base |
|---|---|---|
| Bytes; after LZ4 | 1,226 MB; 718 MB | 204 MB, of which bases 123; 113 MB |
| Encoding | 0.53-0.63 s | 0.17-0.27 s |
| Encoding and LZ4 | 4.5-4.7 s | 0.8-0.9 s |
| Resident memory | 3,395 MB | 2,045 MB |
| Restore of a third, with LZ4, into resident pages | 409 MB, 0.29-0.32 s | 545 MB, 0.41-0.59 s |

Deltas are the default; `worker.delta-checkpoints=false` selects full snapshots. Replacing a twelfth of the bases in each checkpoint wrote
102 MB and restored 575 MB. A tenth was chosen; more would take the checkpoint past one second.

The undo log is limited to half the state, and at least 64 MiB. Past that, a recovery restores from the checkpoint store. With 32 MiB, a
28 MB store that received 1M events per interval lost its rollback.

## Encoding after the barrier

We guessed 65 ms for encoding at the barrier and measured 160-275 ms, against a freshness target of 50 ms. Encoding shortly *before* a
predicted barrier was rejected on paper: it would hold 200 MB exactly when a failure 9 s after a checkpoint needs that memory.

A barrier now only flips each key group's dirty mark, in 2-6 ms (up to 13 under load). Blocks are built in 2 MB steps between batches,
and an entry is encoded early if an event reaches it first. The unit is a key group, so a map of 1M entries still stalls its task for
about 70 ms per checkpoint. Queries are not blocked meanwhile. ([other-workloads](other-workloads.md) later split such blocks into steps.)

## Rollback

Undoing 1M events takes 0.34-0.62 s, 45% of it in overlapped cache misses. A worker runs a small synthetic recovery at start-up
(0.3-0.9 s), so that the first real one meets profiled code. Three alternating runs with 300,000 parcels:

| First use | Without warm-up | With |
|---|---|---|
| Rollback | 678, 657, 668 ms | 633, 386, 460 ms |
| Applying 219 MB of blocks | 247, 196, 249 ms | 204, 131, 133 ms |

## Checks

`StoreModelTest` fails if the early encoding, the undo of dropped elements, the merging of an aborted block or the recording of deletions
is removed. Jazzer ran 618,000 inputs through the block parser without a finding.
