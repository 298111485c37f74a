# Interval and window joins

## Problem

A join's cost must follow its matches, also for a key with a million stored events. One call may emit 128 MiB and run for 10 s, and it delays barriers, so it cannot emit a million pairs.

## Design

Each input is a sorted map by timestamp and arrival number, and an event reads a range of the other. A window join differs only in that range, and in how often and with which timestamp a pair is emitted.

| Option for many matches | Verdict |
|---|---|
| Emit all in one call | The key is held at the limit, and no retry can succeed |
| Emit when the watermark passes, as Flink's window join does | Delays every pair by the allowed disorder, and a timer has the same limits |
| **Emit 32 at once, and store a cursor that timers continue** | Chosen. 32 pairs of the largest records fit the limit |

The continuing timers count up from a timestamp near `Long.MIN_VALUE`. So they are due at once, precede the key's cleanup, hold back the watermark of later stages, and do not look like a loop of timers.
They are not due before the stage's first watermark. Events can arrive between two steps, so a pair is emitted only by the event with the greater arrival number.

Session and processing-time window joins are refused. A pair's output timestamp is unknown until its session closes, which needs the rejected option above.

## Measurements

`WindowBenchmark` on a busy machine, one key, µs per event in the last three of four rounds:

| Stored events | Each event has about one match | The last event matches all |
|---|---|---|
| 1M | 3.3-3.7 | 2.9-3.5 |
| 10M | 3.3-3.8 | 2.8-3.0 |

On a local cluster, five events of a key that each matched a million stored ones gave exactly their 5,002,500 records in Kafka, with no held key and no recovery.
