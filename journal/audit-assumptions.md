# Audit: assumptions about Kafka, S3, Ratis and Netty

A review, independent of the code's authors, of limits, retries, timeouts, errors and defaults.

| Library | Checked against |
|---|---|
| kafka-clients 4.4.0 | Parts of its source, and real brokers |
| Ratis 3.3.1 | Its configuration defaults, and the source of its gRPC transport and log limits |
| AWS SDK 2.59.7 | The source of `ResponseInputStream`, the CompleteMultipartUpload reference, S3Proxy and a stub server. The source jars of `s3`, `retries` and `apache5-client` were unavailable. Amazon S3 itself was not used |
| Netty 4.2.21 | Our call sites, and TLS handshakes with running nodes. Its source was not read |

## Findings, all fixed

Findings 1 to 5 were reproduced: each test failed before its fix. Findings 6 to 9 come from reading.

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | Kafka's JAAS parser quotes the token that it did not expect. With one quotation mark missing in `kafka.sasl.jaas.config`, the password appeared in `/v1/status`. | `KafkaFailures` replaces that message and drops the exception. | `SecureClusterIT` |
| 2 | A `read_committed` consumer measures lag up to the last stable offset. Behind any producer's open transaction, a partition reported a lag of 0, so it could become idle and its backlog late. | A lag of 0 is confirmed against the high watermark. | `KafkaSourceIT` |
| 3 | The sink created its topics with the broker's `default.replication.factor`, which is 1 in Kafka. One lost disk would lose published output, or the progress record that prevents duplicates. | At least 3 replicas, or one per running broker. | `KafkaSinkIT`, two brokers |
| 4 | `KafkaProducer.send` waits `max.block.ms` for metadata before it checks the transaction, and then returns a failed future. With its topic deleted, the sink blocked for 60 s per record without an error. | The first failed send ends the publication. | `KafkaSinkIT` |
| 5 | Ratis's `GrpcUtil.tryUnwrapThrowable` runs `ObjectInputStream` on a peer's error reply. | `-Djdk.serialFilter=!*` in `coordinator.jvm`. Ratis then uses the class name and the message. Remote JMX cannot work on coordinators. | `RaftDeserializationIT` |
| 6 | The earlier fix for an unreachable partition works: its lag becomes unknown. But that takes 3 s, and source time is idle after 1 s, as is event time with a short `idleTimeout`. The default of 10 s was safe. | Idle time counts only up to the broker's last confirmation (`SourceReader.getLagAgeNanos`). An empty partition becomes idle up to about 1 s later. | `SplitStateTest` |
| 7 | Errors quoted URIs such as `s3a://ID:SECRET@BUCKET`, and an invalid `s3.endpoint`. | Credentials are omitted. | `ConnectorsTest` |
| 8 | A truncated listing without a continuation token, as from a server without ListObjectsV2, counted as complete. | It is an error. | `S3ResponseTest` |
| 9 | The sink read its progress with `auto.offset.reset=latest`, so an out-of-range fetch would skip it and publish again. | `none`. | None: it needs a truncation during the read |

Two tests were wrong. `KafkaSourceIT` asserted the lag of 0 in finding 2; a test of the opposite replaces that assertion. The first
version of `RaftDeserializationIT` used a nested exception class, which Ratis cannot look up by its canonical name; the class is
now top-level and the assertions are unchanged.

## Verified on running processes

`SecureClusterIT` runs `keyflow local start --secure` with three coordinators and two workers, a SASL_SSL (PLAIN) broker and an S3
server that verifies signatures. Credentials come from the environment.

- After all nodes are killed and restarted, the output has each record once, and a queried key has the expected count.
- No password, S3 secret, token or private key is in a command line, command output, status, metrics, or any file of the cluster outside `security/`.
- The Raft, control and shuffle ports refuse a client that has no certificate or one from another authority.
- Queries and status need a token, and a drain needs the admin token.
- Wrong credentials are reported in the status without their values.
- Without security and `--insecure`, both node kinds refuse `node.listen-host=0.0.0.0`.

## Assumptions that hold

- Kafka: the source cannot reset offsets or create topics. A failed send makes the transaction's commit fail.
- S3: the SDK detects an error in the body of a 200 reply to CompleteMultipartUpload. A listing continues after an empty page.
  A partly read body is aborted, not downloaded.
- Ratis: unsafe and asynchronous flushes are off. The 60 s pause after which a server closes itself is raised. An entry may exceed
  the segment size. A failed append resets gRPC's connection backoff.
- Netty: clients verify host names, frames and HTTP requests have size limits, and names are resolved off the event loops.

## Remaining limits

- `seek` without a leader epoch skips Kafka's truncation check. After an unclean leader election (off by default), a recovery
  does not detect a partition that was truncated and has grown again.
- A partition that is already idle when its broker becomes unreachable stays idle for up to 3 s. In those 3 s the reported lag of
  any unreachable partition can be too low.
- A worker that is killed in a multipart upload leaves parts that no object listing shows. The bucket needs a lifecycle rule.
- S3 allows CompleteMultipartUpload several minutes; our attempts end after 30 s. That fails a checkpoint and loses nothing.
- Ratis refuses a log entry over 4 MB. One entry holds all split positions, which limits their number. The limit was not measured.
- The broker that `local start --secure` starts has no authentication. It listens on loopback only.
