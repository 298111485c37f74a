# Checkpoint objects

A restore reads a few key groups from each of up to 64 objects, and must never use a damaged byte.

| Question | Choice | Alternative, and why not (on paper) |
|---|---|---|
| Unit of storage | One object per worker and checkpoint, with a footer index | One per key group is 16,384 writes per checkpoint |
| Where block offsets are | In the object's index | In the manifest, they would add megabytes that every restoring worker reads |
| Checksum | CRC-32C of the stored bytes, kept in the index | Inside the block, it would accept a valid block at the wrong offset |
| Compression | LZ4 in chunks of 256 KiB | Whole blocks need a buffer as large as the largest key group to write |
| Advancing a prefetched key group | By the name of the last object applied | By checkpoint ID is wrong after an operator restores older state under a new ID |

`CheckpointFormatTest` flips every bit of a sample and truncates it at every length; all are rejected. Jazzer ran
1.86M indexes and 1.96M blocks with valid checksums (one minute each) and found nothing.
