# Kafka source

## Fetch settings

One reader, 4 partitions, 3M scans in 64 KiB batches, a handler that does nothing, 5 passes after a warm-up pass, on an
overloaded machine. CPU is the polling thread's. The seek is made while a long poll is in flight.

| Settings | CPU ns/record, lz4 | Uncompressed | Seek to first record |
|---|---|---|---|
| Kafka's defaults | 315-330 | 313-342 | 503-513 ms |
| Keyflow's | 269-297 | 230-241 | 49-61 ms |

A seek waits for the long poll, so `fetch.max.wait.ms=50` removes 450 ms from a recovery. With `fetch.min.bytes=32768`, the same
50 ms limits a reader with little traffic to 20 fetches a second, and a busy one is not delayed.

The consumer sends its next fetch only when the previous one is almost consumed. The guess that smaller fetches, or taking a
whole fetch per poll, would overlap more work was wrong. Reserved cores, a handler that hashes each record, 2 passes:

| `fetch.max.bytes` / `max.poll.records` | CPU ns/record | Wall ns/record |
|---|---|---|
| **4 MiB / 2,048** (chosen) | 676-705 | 707-731 |
| 1 MiB / 2,048 | 751-763 | 785-800 |
| 1 MiB / 16,384 | 774-808 | 827-866 |
| 256 KiB / 4,096 | 840-914 | 913-1,033 |
| 4 MiB / 65,536 | 712-749 | 939-986 |

Not built: a fetcher that parses record batches without allocating. It could save part of the 280 ns, but needs Kafka's internal
classes and its own handling of leader epochs and aborted transactions.

## A recreated topic

Checking the topic ID periodically leaves an interval in which a running consumer applies old offsets to a new, longer topic, and
a checkpoint could commit the result. Checking on every poll costs a request. A fetch addresses its topic by ID, so the consumer
can reach the new topic only after a metadata update. The reader counts those updates and checks the ID after each, before it
delivers a record.

## A lag of 0 during an outage

The first version returned the consumer's cached lag. A partition whose broker was unreachable then looked idle, so the watermark
could pass its records. A lag of 0 now needs a confirmation from the last 3 s, and is otherwise unknown.
