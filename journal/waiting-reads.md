# Reads that wait: for a position, a saved checkpoint or the disk

A client that read just after its own write almost never saw it, and one that acted on an answer could lose it in a recovery. Cold keys added a third reason to wait.

## Options in the view's name

`HGET key view?after=...` needs no new command, so cluster clients keep their routing. A new command would have needed each client's raw interface and its own slot calculation.

## One wait, on the event loop

The first version for cold keys parked the read in the `ReadPool`, which takes three thread handoffs and holds up the connection. Now the backend throws a `ReadWait`, and the connection's own loop runs the read again.
All waits for one task share one future, so a task's cost does not depend on their number. The Java client takes such replies out of order. A second connection for them was rejected, because one position that never arrives would delay all its other waiting reads.

Stock clients need replies in order, so the reads behind a waiting one run once ahead and keep their waits. Two mistakes were found there:

- Only the requests of the first socket read were started, because a backlog of 1 KiB pauses reading. 100 pipelined reads with a timeout of 2 s ended after 8 s. A waiting connection now reads up to 256 KiB.
- An answer that is taken ahead can be older than that of an earlier plain read of the same key. It is now discarded in that case.

## Positions (Q5)

| Option | Result |
|---|---|
| Every split's offset in every progress message | A cost per split and link while nobody reads |
| The offsets at barriers | Free, but adds up to 250 ms, and seconds in a job that was idle |
| Ask the split's reader for a time, and wait for the task's `lag_ms` to pass it | Waits for the slowest split of all, and needs connections between all workers |
| **Offsets in the progress, on request** (chosen) | A flag travels upstream with the credit and lasts one to two minutes. Unused, it costs a byte per progress element and per credit |

While it is used, a later stage's messages carry 12 bytes for each split upstream, because every task may have output of each. That was not measured on a large cluster.
Held events would have stopped all offsets for later stages, so they are listed as exceptions. A message with only offsets has its own budget, or a lightly loaded mesh would pace its records behind one message per link.

## Saved reads (Q6)

An entry has no room for a checkpoint ID, and its dirty mark lasts for one barrier only. A hash table of recent changes would cost every write a cache miss.
Comparing the key's timestamp with the barrier's time assumes that no later write has an earlier one, which held events violate. So the store records the least timestamp that it has written since each barrier: one comparison per write.
The answer is rendered at once and withheld. Reading again after each checkpoint would starve a busy key.

## Measurements

Three workers, Kafka and the client on four cores of a heavily shared machine, with about 5,000 other records per second; one run, medians in ms. The large value has 1 MB.

| Read | Java | RESP | HTTP |
|---|---|---|---|
| Plain; `after` an old record; saved and unchanged | 0.065; 0.063; 0.12 | 0.022; 0.023; 0.022 | 0.074; 0.080; 0.065 |
| The same, large | 3.5; 2.8; 3.0 | 2.2; 2.2; 2.3 | 2.6; 2.2; 2.1 |
| Sending a record and reading `after` it: first stage; second; large | 41; 41; 41 | 42; 38; 39 | 38; 34; 39 |
| Saved, just after a change (5 reads): small; large | 326; 649 | 737; 450 | 258; 682 |

Sending a record and polling with plain reads took 38-40 ms while no read used `after`, and 33-40 ms while reads did, so the wait is that for the record itself. The first `after` took 54-55 ms.
Once compiled, a batch of 20,000 keys took 76 ms plain, 66 ms with `after`, and 66 ms saved if none had changed.

## Large reads

Five clients of a view over a busy map of 900,000 entries got its worker removed after 9 s, at 35,527 ns per record against a median of 1,264: each read paused the writer for its whole copy.
Limiting only the share of pauses would have kept single stalls of over 100 ms. So a reader now scans the map in sections of 32 entries while the writer logs the map's changes (`MapScan`).
The same run then removed no worker in 50 s: 1,556 ns per record against 833-852, and a greatest `lag_ms` of 119 against 513.

Lists, values and pages still pause the writer, for at most 25 ms and a tenth of its time. A long list could be copied in parts by its stable positions; that was not built.

Each large reply had allocated its envelope and its reader's buffers again. They are now kept for a second after a read. Reads that alternate between tasks still allocate the reader's buffers, so that only one set is kept.
