# Job API decisions

## Windows and late policies are library code

They are functions over map state, timers and `rejectEvent`, inside `keyflow-api`. The engine does not know them, so they need no
snapshot or rollback code of their own, and a job without them runs none of it. A sliding window updates size / slide aggregates per
event. Panes would make that one update, but would need a merge function from the job's author; they were not built.

No default discards an event: a process stage receives late events, and a window stage keeps them as rejected records.

## One wrong clock

With plain bounded disorder, one scan dated 2099 closes every window and makes all later input late, permanently, because the
watermark is checkpointed. `maxClockSkew` stops such an event from advancing the watermark. Its default is the disorder plus one
second, so the watermark never passes the wall clock by more than a second.

## Kafka sink

| Where the last published checkpoint ID is kept | Verdict |
|---|---|
| Nowhere: resume a prepared transaction, as Flink does | Loses output when the broker aborts the transaction after its timeout. |
| Raft log only | Not atomic with the Kafka commit: a crash between the two duplicates a checkpoint. |
| Consumer group offset in the transaction | Atomic and needs no topic, but expires after `offsets.retention.minutes`. |
| **Chosen:** a compacted topic, written in the transaction | Atomic and permanent. |

There is one progress topic per output topic, so that one sink's abandoned transaction cannot stall another sink's start. A new publisher
reads up to the high watermark, not to the last stable offset: another producer's open transaction can hide the last commit.
`KafkaSinkIT` reproduces that case.

## File source

"No final newline" and "the writer is in the middle of a line" look the same. Treating files as immutable avoids the question, but
then copying a large file into the directory stops the job. The source follows growing files instead. A JSON object cannot be the prefix
of another JSON value, so a complete one is safe to read at once. Anything else is read after a minute without modification, so a truncated
file produces a rejected record.

## Schema evolution

Values have no field tags, which keeps state small; the schema is stored once per checkpoint and state is converted on restore. A
renamed field looks like a removal plus an addition and would silently become zero. That pattern (same index and type) is rejected, as is a
removed state.

## Evidence

- `ExampleJobsIT` kills a worker, the leader, and then both, under each example. All results equalled the oracle on the first run,
  also after all nodes were down for twice the transaction timeout.
- With two defects put into the sink in one run, a random transactional ID and reading only to the last stable offset,
  `fencesDeposedPublisherBetweenItsTransactions` and `findsProgressThatIsBehindAnotherProducersOpenTransaction` both failed.
- Jazzer found no difference between `JsonReader` and Jackson in 873,840 inputs (60 s, no seed corpus).
- Of 50 altered copies of a three-line scan file, 39 were read as written and 11 gave rejected records with a cause; none was misread. A file with only
  carriage returns as line ends is one rejected record.
