# Moving a key that is larger than the heap

## Problem

Blocks were written in chunks, but applied as one heap array: by backups, future owners, restores and, as undo segments, by rollbacks. With a limit of 1,536 MiB per worker,
the loss of the owner of one 425 MiB list made the survivors exceed it and exit, again and again. Each held the list as received chunks, as an array and as an entry.

## Options

| Option | Result |
|---|---|
| Split a large list into several records | Not built. It changes the stored format, does not split a large value, and old checkpoints still need the other reader |
| Decode from off-heap memory | Not built. Keys and cells are heap arrays on the event path, which shares the code |
| Stream a cell straight into its entry | The entry's size depends on later cells, whose lengths follow this cell's bytes |
| **Read records through a 264 KiB buffer, and pass larger cells through an off-heap queue** | Chosen. The format is unchanged, and applying small deltas costs what it did |

The heap was only the first of several copies. Each of these also exceeded the limit, by the size of the key:

- Freed queue pages stayed resident while the entry took new, contiguous ones. They now return to the kernel as the entry fills.
- A list that outgrew its capacity was resident twice, and compaction copied it to reclaim a small neighbor.
- An entry that changed during a snapshot was encoded aside and then copied.
- A promoted key group was seeded and stored at different barriers, so it existed three times. A seed now waits until it fits, and an optional base waits for a seed.
- The memory estimate assumed that a snapshot is at most as large as the state. With backups it holds a base and a delta.

A holder also dropped any seed of over 256 MiB whose barrier had timed out, which a slow link makes certain.

A large block's checksum is now known only at its end. The loader already had to survive arbitrary bytes, and a failed read discards the key group.

## Result

One run of the case above on a busy machine: peak resident sizes of 1,397 MiB (the first owner), 1,167 (the second) and 740 (the new backup). The job served 0.38 s after
the kill, and the key had a backup again within 10 s.

`LargeKeyTest` moves 160 MiB with a heap of 32 MiB, and reads the kernel's peak resident size. It fails if large cells stay on the heap, and for the first and third copies above and the outgrown list.

One thread still copies a large key in one step, and a key group is still limited to 1 GiB.

## A drain's timeout

A handoff copies at most 256 MiB/s, so a fixed `worker.drain-timeout` ended a large worker's drain with a recovery. The worker's own progress is not enough to restart the timeout, because it may wait for
another handoff or for other owners' new backups. So it follows the leader's count of progress, which stops after three cancelled handoffs in a row.

A drain of 28 MB per worker prepared for 6 s on 56 workers. At 40% of the state per second, one pass took 2.5 s, and a holder whose link opens late needs a second pass. The least rate is now 32 MiB/s instead of 8.
