# Audit of ingestion

An independent review of the Kafka reader, the exchange's buffers and flushing, parallel decoding, the replay buffer, checkpoint
compression, S3 timeouts and the worker's JVM options. The reader was compared with the source of `kafka-clients` 4.4.0.
No lost, repeated or reordered record was found.

## Fixed

`KafkaSourceReaderTest` has a test for each, which failed before the fix.

| Defect | Evidence | Fix |
|---|---|---|
| After a leader change, every fetch failed if the broker has leader epochs but not Fetch version 12 (Kafka 2.4 to 2.6) | Two Kafka 2.6.3 brokers: 1 of 3 records read; 3 of 3 with 0.1.0 and with the fix | The last fetched epoch is omitted for such brokers. Unlike `KafkaConsumer`, the reader then cannot detect a log that was truncated and has grown again |
| With `fetch.max.wait.ms` above 1,500, the lag became unknown between responses. That restarts a split's idle time, so an empty partition held back watermarks | The same brokers, 2,000 ms: unknown in 21 of 41 samples; 0 with 0.1.0 and with the fix | A confirmation lasts 3 s plus twice the wait |
| A follower that had failed but was still in the metadata stayed selected for `metadata.max.age.ms` (5 minutes) | A fake broker | A failed connection returns its partitions to the leader |

## Known and not changed

- **A store that drops requests delays checkpoints for longer than before.** A stub ignored all requests of its first 35 s. A write
  succeeded after 70 s, against 36 s in 0.1.0. The delay can reach 160 s, and a worker uploads one checkpoint at a time. This is the
  cost of the adaptive timeout. The write fails only after up to 310 s, when its checkpoint is already cancelled and no cause is
  reported, so each timeout is now logged.
- `UNKNOWN_SERVER_ERROR` is reported as a transient failure and retried after 200 ms. `KafkaConsumer` only logs it.
- A failure that discards prefetched batches also discards the last fetched epoch, so truncation is not detected until the next batch.
- An idle keyed task runs maintenance every 2 s instead of 250 ms, so an idle worker fills its resident reserve more slowly. Not measured.

## Checked without a finding

- One run, not committed, on a real broker with SASL over TLS: 14M records of 8 partitions, each compared with its expected content
  and offset, across 537 seeks, random wake-ups, 30 re-authentications, a broker kill and a fetch quota. A compacted topic with aborted
  transactions matched `KafkaConsumer`. A first run with `connections.max.reauth.ms=1000` had authentication failures, because a
  broker refuses two re-authentications within a second; its records were correct too.
- Changed tests. One assertion changed: the lag behind an open transaction is 1 instead of eventually 0, as `SourceReader` specifies.

The exchange, parallel decoding, the replay buffer and compression were read and their unit tests run. Not tested: tiered storage,
brokers other than Apache Kafka 2.6.3 and 4.4.0, Amazon S3, and the pause of `OldGenerationLimiter` with a large live heap.
