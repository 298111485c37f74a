# The benchmark and its oracle

## An oracle that can check every answer

A `dense` run produces over 100M scans and receives 60,000 answers per second. Keeping what was produced
would take as much memory as the job, and a running count and sum per parcel can check only the final state.

Scan k of a parcel is therefore a pure function of the seed, and the oracle is two counters per parcel (24 MB
for 3M). Scan IDs are the differences of a pseudorandom sequence, so the checksum of the first n scans is
element n. This has three consequences:

- Any answer can be checked as it arrives, every field of `latest` included.
- A load process can continue from a preloaded cluster with no file: it reads the counts, and the checksums
  prove that they are those of its seed.
- Load processes need no communication. Each steps through the same sequence of parcels and skips those of
  the others, which keeps the distribution exact. Sampling within each share would have cooled the hottest key.

The first idea for "reflects every scan produced at least 1 s earlier" was to compare counts. That is wrong
when one partition lags, because newer scans from the others make up the number. The check now searches for
the subset of recent scans that has the answer's checksum. It falls back to the count beyond 500 subsets,
which only the hottest keys reach.

## A backlog for `--drain`

The job must not see the backlog while it is being produced.

| Option | Outcome |
|---|---|
| Start the workers afterwards | Not built: it would measure a restore and cold code |
| SIGSTOP the nodes meanwhile | Written, and removed before it ran: leases expire and an election follows, which would count as drain time |
| Produce in open Kafka transactions, then commit | Chosen. The sources read with `read_committed`, so nothing in the cluster is disturbed |

## Wall time

A `dense` run took 122-158 s at the [baseline](baseline.md), of which the preload of 96M scans was 65-77 s
and the comparison of 3M parcels and 50,000 histories 6-8 s.

- The generator uses ZGC, so that its pauses do not count as query latency. With only a maximum heap size
  (50 GB), it grew to 47 GB resident and preloaded 0.95M scans/s. With `-XX:SoftMaxHeapSize=2g` it stayed at
  3.6 GB, and three preloads ran at 1.26-1.47M scans/s with the workers at 7 of their 8 cores. A few product
  commits lie between the two measurements.
- Encoding one scan of 161 bytes costs 190 ns and LZ4 another 380 ns (to 61 bytes), on one loaded core.
  Six `KafkaProducer` instances wrote the 50M backlog at 2.2M scans/s, on 8 cores shared with the broker and
  the coordinators. Most of the cost is thus the client and the collection of its per-record objects.
  Building record batches directly would avoid it, but needs Kafka's internal classes, and was not tried.
