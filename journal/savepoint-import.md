# Importing state

Users who migrate, and the `archive` benchmark, need a savepoint of state that no cluster has held. It can be hundreds of times the memory of the command and of the cluster.

## Grouping by key group

A block holds one key group, and the input has any order.

| Option | For 180 GB, calculated |
|---|---|
| One store in memory | Does not fit |
| 128 bucket files, each loaded whole | 1.4 GB for each thread |
| Sorted runs of 32 MB with an index by key group | 720 MB of index, and 92 million reads of 2 KB |
| **A buffer for each key group, and chunks that name their predecessor** | Chosen. 256 MB of buffers, no index, reads of 16 KB. A small input never reaches the file |

Lines are parsed before they are spilled, on all cores. So the file has the binary form, and every error but a duplicate key precedes the first write to the target.
Each key group then goes through an ordinary store, offload and snapshot, so the import has no second encoder of blocks or segments.

One run with a heap of 128 MiB and `--hot-size 0B` imported 200,000 parcels of 32 scans, 818 MB of JSON, and their export had the same lines. It took 18 s and 41 CPU-seconds, on four cores of an overloaded machine
with all files in memory. No larger input has been run, and the command has not been profiled.

## Parsing

The job's `Codec.readJson` was the obvious parser, but it is not the inverse of the export. The export renders by the stored schema, without the job's classes, and `readJson` ignores unknown fields:
a misspelled optional field would vanish. `StoredJsonParser` follows the schema and refuses them. The job's codec then decodes and encodes the result, which runs the records' checks and normalizes map keys and times.

An independent tester (a model) found what the first version got wrong:

- It skipped every stage and state with a colon as an index's, so `parcels:v2` was dropped silently.
- It refused the export's own `"NaN"`, read `Optional.empty()` as no state, and stored a key with an unpaired surrogate as `?`.
- `lag_ms` counted from the restore, so state that was 19 s old claimed 3 s. A worker follows record timestamps only once it has read a record, and its bound never moves back.
  The restore now searches the partition's time index for a time before the first unread record. That also applies to `restore --positions` with a lower offset.

## Positions

A position has the topic's identity and a fingerprint, which only the source knows. The import stores the offsets as given, and the restore resolves them like `--positions`. So the command needs no access to Kafka.
A source without positions would apply its whole topic again, so the command refuses that unless `--unread-source` names it.
