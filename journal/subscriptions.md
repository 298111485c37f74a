# Subscriptions, bulk reads and pages

## Problem

Apps polled, because a sink publishes a change only with a durable checkpoint. The goal was 100,000 subscriptions on `dense` with a p99 of 50 ms from a scan to its push, under P4 and P5, and no cost without subscriptions.
A map with 300,000 entries could be read only as one answer.

Only the chosen designs were built. The others were rejected by the reasoning below, without measurements.

## Subscriptions

| Option | Assessment |
|---|---|
| The task renders and queues each change | Views would run on the task's thread, a slow client would need a queue of values, and L4 and L11 would need a second implementation |
| The query thread polls versions | 25,000 lookups per worker every few milliseconds, whether or not anything changes |
| **A write marks the key, and the connection reads it in a turn** | Chosen. A push inherits the lease checks, the handling of slow and large views, and the backpressure of a query. Changes within 2 ms merge |

A write checks one counter, without a fence. So a write that races with a new watch can be missed, and the key is read once more within 100 ms. A fence would wait for each event's cache misses.
An expired key stays in memory for up to a sixty-fourth of its TTL, so the task checks the timestamps of watched keys twice a second.

The Java client starts each subscription with an ordinary read, which already finds the owner through every fault. That costs a third read per subscription.

`dense` at commit `8aa6bd1`, on an idle guest with 32 vCPUs, in the order of the runs. All passed the checker. The host withheld 11 s of CPU time in the first run, 4 s in the second and 0.3 s in the others.
One run without subscriptions does not separate their cost from the noise, and no run compares this commit with one that lacks the counter.

| Seed | Subscriptions | Push p50, p99, p99.9, maximum, ms | Freshness p99 | Query p99, p99.9 | Worker cores |
|---|---|---|---|---|---|
| 273880380 | 100,000 | 13.5, 27.4, 38.4, 64.3 | 27.6 | 3.8, 12.1 | 5.05 |
| 771612074 | 0 | | 27.3 | 2.7, 8.0 | 4.63 |
| 365546358 | 100,000 | 13.1, 26.1, 34.0, 62.5 | 26.1 | 3.1, 9.9 | 4.73 |
| 277435406 | 100,000 | 13.1, 26.0, 36.4, 67.1 | 26.5 | 3.1, 10.2 | 4.71 |

**A wrong guess:** an `EventSource` that a coordinator has redirected would ask that coordinator again. In Chromium, the stream of a killed worker was still reconnecting after 22 s, while the others had the new attempt.
`subscribe.js` therefore looks the owner up before each connection, and the docs say to replace an `EventSource`.

## `MGET`

A streamed reply would have to put a refusal inside the array, where a cluster client does not look for `MOVED`. So the reply is buffered, up to 4 MiB, and is all envelopes or one error.

## Pages

| Cursor | Assessment |
|---|---|
| Map: the last key, in key order | Each page walks the whole map and pauses its task, so a scan is quadratic |
| Map: the next entry of its linked list | Lost when that entry is removed, and silently wrong after a restore reorders the list |
| **Map: a hash in the key group's index** | Chosen. Home buckets rise with the hash, so it survives inserts, removals and resizes, and needs no stored data. Another worker has another seed, so a move restarts the scan |
| List: an element's index | Elements vary in length, so each page skips all earlier ones. It silently skips items when a full list shifts |
| List: a byte offset with a checksum | Built first. Any write restarted the scan of a list at its maximum length, so the scan of a busy key never ended. A list that was cleared and refilled with a like prefix went unnoticed |
| **List: that offset plus a count of dropped bytes** | Chosen. It costs 4 bytes and one store per append, so only lists with a paged view have it. We had assumed that it needs a stored format, but the count can start at a random value in each copy, so a move restarts the scan as it does for a map |

## Beside Valkey

`docs/performance.md` has the medians and ranges of `benchmarks/time_bulk_reads.py` on the idle guest. `SUNSUBSCRIBE` took 1.85 and 2.13 µs per key there, against 1.73 and 2.16.
An earlier single run on a busy machine had looked better for Keyflow, and did not hold. In µs per key or item, Keyflow against Valkey:

| Read | 30,000 | 300,000 |
|---|---|---|
| `MGET` | 1.32, 1.31 | 1.55, 1.75 |
| `EXISTS` | 1.15, 0.70 | 1.15, 1.00 |
| `SSUBSCRIBE` | 4.73, 3.31 | 5.48, 4.80 |
| Push | 2.73, 2.87 | 3.59, 4.00 |
| Map pages | 1.09, 0.49 | 0.51, 0.51 |
| List pages | 0.39, 0.29 | 0.22, 0.20 |

`EXISTS` still renders the JSON that it discards.
