# Converting state when it is read

## The problem

A changed schema was applied while a checkpoint was loaded: each key group was read into a store of the old layout, copied into a new one, and then
uploaded whole. That needs time and memory in proportion to the state, and cannot start from the state in memory. A deployment must not pause for that (J3).

## Options

Only the chosen ones were built. The others were rejected by the estimates given.

| Question | Option | Result |
|---|---|---|
| The unit that names a schema | The key group, converted at its first write | At 400,000 events/s all 16,384 are written within about 0.4 s, so the pause still follows the state |
| | The key, converted at its first write | Every first append would log the whole key, about 1.8 KB for a parcel, to undo, backups and store |
| | A run of list elements, with a marker in the ring | Dropping the oldest element must move the marker, and undo and deltas count bytes from that end |
| | **The element** | Undo, deltas, backups and blocks needed no change |
| Where its version is | A byte in each element | Costs every job, and old blocks would need rewriting |
| | **A redundant last byte of the length, then a header** | No byte for a state that never changed, and otherwise 2. Code that skips elements already accepted it |
| An added state | **Fields are only appended, and an entry has their size in 14 spare bits** | A write first moves a narrow entry, as a compaction would |
| A dropped state | **Its slot stays, and a paced sweep clears it by logged writes** | A reused name gets a new slot, so nothing returns. Each key keeps 12 or 32 bytes |
| A changed map key type | Look a key up in every version, and move it on a write | A miss costs one lookup per version, and the size of a map needs care |
| | **Store each key in the oldest version that can represent it** | One lookup. Only lossless changes were permitted anyway |
| A view that starts paging a list | **Every list has the 4 bytes for cursors** | The layout no longer depends on the views |

A value must read the same whether or not a job in between has written it. So a field that was removed and added again is empty, and the conversion from
version `n` is defined as all steps in turn, not as a comparison of the first and the last type.

## Measurements

All are from 4 cores of a shared machine at a load of 45 to 150 on 32 cores, so differences under about 30% are noise.

`KeyedOperatorBenchmark` with 15,000 items and an unchanged job, in ns, alternately before and after the change of the store:

| | Before | After |
|---|---|---|
| Event, parcels | 448, 447, 387 | 381, 449, 349 |
| Event, counters | 238, 182, 188 | 185, 187, 174 |
| Event, large maps | 599, 567, 526 | 517, 628, 540 |
| Query, parcels | 1,701, 1,424, 1,077 | 2,293, 1,506, 1,407 |
| Query, counters | 570, 514, 350 | 597, 669, 522 |
| Query, large maps | 209, 202, 214 | 354, 210, 202 |

The queries looked slower, so they were timed again, with the new version first and 25 iterations of 200 ms. That showed no cost:

| | Before | After |
|---|---|---|
| Query, parcels | 1,169, 1,207, 1,307 | 1,120, 1,215, 1,170 |
| Query, counters | 462, 462, 587 | 443, 397, 484 |

A query for a parcel's location decodes two values. With `-p conversionCount=N`, one run each, in ns:

| Schema changes since the values were written | 0 | 2 | 20 |
|---|---|---|---|
| One pass per step | 1,232 | 1,990 | 5,971 |
| The steps composed into one plan | 950 | 1,392 | 1,379 |

The first version ran the steps in turn. A key that is never written again would have paid for every later deployment, so converters became plans that compose.

On a local cluster with 570 MB of parcels, 20,000 scans/s and 1,000 queries/s, four deployments alternately added and removed a field and a state, and renamed a field.
`keyflow bench` found no wrong answer, and all 300,000 parcels equal to its oracle. A checkpoint had 6.5 MB, against 6.4 MB in a run that deployed the same jar twice.
The longest query took 387 ms, against 283 ms; the machine's load was twice as high in the first run.

## What was wrong at first

- A new store started with a measured state size of 0, which would have cut the undo log to its minimum just before the rollback. It now inherits the measurement.
- The history first held one schema per version. Deleting `@RenamedFrom` from the present one would then have changed an earlier step, so each step keeps both of its types.
- Held events were converted like state. After a return to a jar that reads more fields than the failed one, a required amount became 0 although the source had 5.
  Such an event now stays held.
