# Finding the records that a Kafka broker refuses

**Problem.** A broker fails a whole batch, and the producer then fails every unsent record with the same exception. Version 0.2.1 guessed which records resembled the first failed one: by size, by a null key, by the extreme timestamps.
Each other rule stopped the sink for good. So did many old timestamps, because the producer reports several invalid records of a batch as `InvalidRecordException`, whatever their own error is.

| Option | Result |
|---|---|
| Add a guess for each rule | Not built. A proxy's or a hosted broker's rules are unknown |
| Probe each record alone | Not built. It costs a transaction for each refused record and a round trip for each valid one |
| Halve refused groups | Needs nothing from the broker, but a transaction for each refused record |
| Use the records that the broker names | One transaction for each 64 KiB, but not every broker names them |
| **Both of the last two** | Chosen |

**Named records.** The producer creates one exception for each record that the response names, and shares one among all other records of a failed or unsent batch. So an exception that only one record received names it, unless that record was alone in an unsent batch.
A group fits in one batch, so an unsent batch is the end of its partition's records. The last record of each partition is therefore decided only by a probe of its own.
Probing on one partition would have been simpler, but would show keys in the wrong partition to `read_uncommitted` consumers.

**Other errors.** `UNKNOWN_SERVER_ERROR` or `POLICY_VIOLATION` can be about one record or about the topic. A record is blamed only if it fails alone twice, and its partition accepts an earlier accepted record in between. A publisher that has no such record yet skips that control.
A made-up control record was rejected, because `read_uncommitted` consumers would have to decode it.

**Cost.** One more aborted copy of a checkpoint's valid records, for each search. A search ends after 512 refused probes or 100,000 records, and `set-aside` then starts the next.

**Not covered.** A broker that refuses content with a retriable error, as Kafka before 2.4 does for a null key on a compacted topic. The producer repeats that until the transaction's timeout.

## The progress topic

A hosted broker's policy can refuse the small segments or the single partition, neither of which correctness needs, so the sink retries without them. With default segments, compaction starts only after a week, which is 1.2 million offsets at one transaction a second.
A new publisher used to read all of them. It now reads the last 256 offsets, and a window 16 times as large after each miss. Kafka's own roll and compaction bound the topic's size.
