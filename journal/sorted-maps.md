# Sorted maps

A view of a facility's 50 oldest parcels had to copy and sort the whole map, which took up to 0.9 s. A page should cost what its entries cost, also on a key with 100,000 writes a second.

## Decisions

The rejected options were judged on paper, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| The order | Keys are stored in a form whose byte order is their order, derived from the schema | A comparator: backups and exports have no class of the job, and a deployment could change it unnoticed. The codec's bytes: varints and the text of instants do not sort |
| Changes of the key type | Only those that keep the stored bytes | Converting them would reorder the whole map during a deployment (J3) |
| The structure | An off-heap B+ tree of entry addresses with 8-byte prefixes, derived in `KeyGroup`, so no record changes. A map of up to 8 entries has none | A persistent tree on the heap gives readers snapshots, but duplicates the entries outside the memory accounting. A skip list has a cache miss for each step |
| Reads during writes | A read section only lists leaves and their stamps. The copy follows outside it, and only changed leaves are copied again | Copying inside the section: a large page outlasts the 10 µs between writes, so it would pause the writer |
| Cursors | The remaining range and a checksum | A position depends on the owner and on writes |

A view function whose ranges depend on state that changes in every run pauses the writer from its fourth run on, as lookups in a map do, and gets a retryable error after 33 runs.

## Measurements

`SortedMapBenchmark`, one fork of three iterations, on four cores of a shared, busy machine. A map key is an instant and an ID of 18 characters. An event adds one entry and removes one, and includes its share of the checkpoints.
Pages include their JSON. For comparison, `KeyedOperatorBenchmark.readDefaultView` took 0.6 to 0.8 µs for a counter and 1.7 µs for a parcel, among 750,000 keys, so 50 point reads take 30 to 85 µs.

| 1,000,000 entries, µs | No writes | 100,000 events/s on the key |
|---|---|---|
| The first 50, which each event changes | 35 | 50 |
| 50 from a random position, with events at the ends; at random positions | 42; 46 | 51; 68 |
| 1,000: the first; from a random position | 620; 846 | 770; 1,031 |

With 1,000 entries, a random page of 50 takes 35 µs. An event takes 2.4 to 2.6 µs there, and with a million 3.2 µs at the ends or 4.4 µs at random positions.

The writer kept its rate beside a reader that never rests, but an event at the ends then took 4.7 to 6.6 µs instead of 3.5. The first guess was the pause that a read section requests after two failed attempts.
Raising that to 250 attempts changed little (5.3 to 5.7 µs against 5.3 to 6.0), so the shared cache lines are the likelier cause, and the limit stayed.

A page's time is mostly decoding and rendering: an instant is stored as text, and is formatted twice and parsed once for each item. Two changes took the first page under writes from 75 to 47 µs, and were not timed separately under writes:
the page reads the map's size before it converts the entries, so that fewer runs are repeated; and instants are formatted without the JDK. Without writes only the second applies, which gave 41 to 35 µs.

Stages without a sorted map, in three alternating runs before and after: an event on a counter took 193 to 212 ns and 190 to 277 ns, and on a large map 514 to 573 ns and 519 to 635 ns.
A counter's view among 15,000 keys took 383 to 441 ns and 407 to 449 ns. That is within the noise of single runs, but the later version was 2 to 6% slower in each pair.
