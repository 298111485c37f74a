# Indexes

A hand-written index emitted its changes from the keyed function. It missed expiries, started empty after a deployment, and had no order. `withIndex` must equal a function of the state in every checkpoint (Q7).

## Decisions

The rejected options were judged on paper, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What changed | The primary key stores its last entry in a generated state, and each writing call compares | Running the function before and after the call: it doubles the calls, and an expiry or a new job could not name the old entry |
| Expiry | In a stage with an index, a key is readable until a sweep removes it and emits its removals | The lazy rule of other stages: the sweep follows up to 1/64 of the TTL later, and the index would list absent keys for hours. Timestamps in the index: every write would emit, and held keys do not expire. Sweeping before each barrier: a shortened TTL would stall the job |
| Cold keys | The stored entry goes to disk with its key, which an expiry or a fill loads | Keeping it in the stub: about 40 bytes more for every cold key, and a fill needs the loads anyway |
| A changed function | Every other job compares all keys, and refuses reads meanwhile, unless the index declares a version | Trusting equal types: an edited function would give wrong answers by default. Hashing the bytecode: it misses captured values and static state |
| Changed types | A new generation of the stage and a new state | Converting: it can change the order |
| When it is filled | Primary tasks send a bit in their progress. Checkpoints store the filled key groups under a definition ID, merged by union, so a fill survives handoffs and recoveries | A flag in the barrier: without backups, a first read would wait for `checkpoint.save-interval` |
| A function that fails in a fill | That index stays refused, with a wait reason | Skipping the key is a wrong answer. Holding it needs an event to retry |

## What went wrong

- The first version filled all indexes of a stage together, so one failing function kept all refused, and only a log line said so.
- It removed an entry by decoding the old sort key and encoding it again. A new job's constructor that normalized the key left the entry behind for good. The generated stage now writes only bytes.
- A saved read of a value that the fill had never written was answered at once, although the saved checkpoint had the index unfilled. Becoming readable now counts as a change of every key (Q6).
- `JobHarness` restored stages by name alone, and so read a replaced index with the new types.
- The simulation's checker first took the function from the manifest's job. A restore writes old state under the running job, so it now asks which job took the checkpoint.

## Cost

[The pages](../docs/performance.md#indexes) cost the same for 100 and for a million parcels, and 1.4 to 1.6 times Valkey's CPU time over RESP.

The largest gap is the write. Single drains on four shared cores, in which nearly every scan moves its parcel to another of 500 facilities, took 4.2 µs per scan without the index and 10.4 µs with it; a second run, with a profiler, took 12.1 µs.
Both precede the change to writing bytes, which was not timed. One worker's 460 samples of the generated stage stand against 186 of the primary stage, of which the index's own work has 58.

| Part of the generated stage | Samples |
|---|---|
| Searching the tree's nodes | 136 |
| Compacting, which searches the tree for each moved entry | 76 |
| Finding an entry in the hash table, which is not prefetched | 57 |

Next: prefetch the entry and the leaf of the queued updates as `MapLookahead` does for plain maps, and compare one prefix per cache line of a node before scanning that line.

The hand-written index was also the benchmark of unsorted map pages. Pages of 500 took 1.12 µs per entry of 30,000, and 0.74 of 300,000, against 0.54 and 0.66 for Valkey's `HSCAN`.
