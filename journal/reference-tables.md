# Reference tables and idle event time

## The problem

A job joined scans with a facility table by keying them first by facility and then by parcel. That reordered 21% of the scans, and after a rebuild 32% passed before their facility had arrived.

## Options

Only the last was built, so the others have no measurements.

| Option | Assessment |
|---|---|
| Broadcast rows through the shuffle, into checkpointed state | The table would be in every worker's snapshot and backup, and scans still need a gate |
| Look up the row as of the event's time | A replay is deterministic only while the history exists, and compaction deletes it. Every event would also wait until the table is confirmed up to its time |
| Each worker reads the topic, and checkpoints record the offsets that lookups have seen | No wait in a recovery. But the offsets travel in every acknowledgement, four times a second, and a recreated topic needs a repair command |
| Each worker reads the topic, and a new epoch waits for end offsets that were fetched after it began | Chosen. No stored format and no work on the leader |

Any row that an earlier attempt saw before a recovery was committed by then, so the new copy has it (K9). The price is four requests to Kafka at each recovery, and that events wait if a partition
of the table has no leader at that moment. The third option cannot remove this wait: a checkpoint lacks the offsets that lookups saw after it, so a replay could see an older row.

Handoffs first used the same wait, on every worker, so a partition without a leader stalled the job at a drain. The previous owner is alive there, and now sends its offsets with the promotion.

## Details that changed the design

- Gating only the sources is not enough. A recovery replays batches from memory, and timers fire without input, so keyed tasks have a gate too.
- Skipping an invalid row would leave its old value in use without notice. The row is kept as an error instead, which holds the events that look it up.
- After partitions are added, a key has records in two of them, and the order of reading would decide its row. Timestamps decide, so tombstones stay in the copy until it is loaded again.
- The first version reported a table's failure through a source task, so a worker without partitions reported nothing.
- A worker joins after its first attempt to load the tables. Otherwise a handoff to it would stop the input for the whole load.

In one run with 500,000 rows, the size estimate was 118 MB, and a class histogram showed about 110 MB. A worker was then killed, and the job served again after 207 ms, on a busy machine.

## Idle event time

An idle source task reports the wall clock at which its splits were last found empty, less the disorder, and stays idle. Watermarks already merge idle inputs by their maximum and ignore them beside an active one,
and `WatermarkGate` already waits for a later confirmation. So no message changed.

It is opt-in, because a pause of the producers makes their delayed events late. The first design also advanced on an empty topic, so starting the alert job before its backfill would have rejected every scan. It now starts with the first event.
