# Event time and TTL under wrong clocks

## Problem

Release 0.1.0 took both clocks from the greatest timestamp of each partition, capped by the wall clock. The cap protects
live input only. On real processes:

- 8 event times that were 47 h ahead made 471,807 of 600,000 scans of a two-day backlog late.
- One current record timestamp during a backfill expired every key.
- A burst of old events on idle partitions was 55% late. The first partition to be read advanced the watermark, while the
  others still counted as idle.

## TTL

| Option | Result |
|---|---|
| Record timestamps with outlier detection | A partition whose clock is two days behind looks exactly like a backfill, and its keys would expire two days early. Rejected |
| Stamp a write with the wall clock; expire up to the wall-clock time at which all input was confirmed read | No producer matters, but one node's clock jump expires everything if that node reads all partitions. Rejected |
| The same on a **job time**, which continues from the checkpoint at the monotonic clock's rate (chosen) | Neither records nor wall clocks matter |

A record is read after it was appended, and the expiry time stays before the append time of every unread record. So if a key's
next event is appended within the TTL, the key still exists when that event is applied, after any outage or replay.
The workers' job clocks differ by the delivery times of the attempt's plan, and that is the error of this bound.

The costs:

- A backfill expires nothing until the TTL has passed in real time, so it needs memory for all of its keys. A gap between two
  historical events no longer resets a key. A job that needs that uses an event-time timer.
- Job time stops between a checkpoint and the attempt that restores it, so keys live longer by each outage. Counting outages
  would need the wall clock.
- While input is paused or one partition is unreachable, no key expires.

State of 0.1.0 carries record timestamps. Starting its job time at the wall clock would expire an old savepoint's keys at the first
barrier, so it starts at the source time of the checkpoint's stages. `JobHarness` already ran TTL on its own clock.

**Wrong guess:** an attempt from the empty checkpoint 0 started its job time at the leader's wall clock. The simulation found a jump of that clock between
two such attempts: records replayed from memory kept their old stamps, and their keys expired. It now starts at that checkpoint's trigger time.

## Event time

| Option | Fails when |
|---|---|
| Compare an event's time with its record's timestamp | Both come from one wrong clock; a backfill has current record timestamps; the source is a file |
| Require other partitions to agree | One producer writes to all partitions, or there is only one |
| A median or a minimum of the last n records | A producer's batch exceeds n; sparse input never reaches n, so windows do not close |
| Trust a jump once no record has returned to the earlier time for 20 s (chosen, with the first as a filter) | Only wrong records arrive in a partition for that long, and their record timestamps do not contradict them |

The last case cannot be told from a real gap, which must close windows. The delay is a compromise between the two: above the idle
timeout and the checkpoint interval, and short enough for a first result. It applies to a job's first events too, because the wrong
record can be the first. Sparse live input does not wait, because a step no longer than the real time since the last event is no jump.

Confirming one gap per delay would take hours for a sparse backlog. `EventTimeline` keeps all pending jumps, so the watermark
trails the reader by one delay however many there are. Only time in which the partition was read counts.

A producer that is behind cancels every jump of the others, which loses nothing but closes no window. Timestamps of 0 or in seconds
are therefore ignored, and a lasting majority that agrees with the wall clock overrides the rest. A whole partition that is behind
by a plausible amount still delays the watermark: it may be a backfill.

**Wrong guess:** seconds were first recognised by their distance from the wall clock in seconds. Under a test clock near the epoch,
every small timestamp matched, and active partitions became idle. It is now a fixed range.

Following the timeline costs an event-time job 14-18 ns per event instead of 3-4 ns, in a loop over that code alone on a busy machine. Other jobs do not run it.

## Idleness

An idle flag describes the past, and a settling time on the partition that wakes up does not help if another worker is paused. So a
watermark carries the time up to which its idle partitions are confirmed empty, and `WatermarkGate` applies it only when that time is
1 s after its arrival. Jobs without idle partitions do not wait.

## The first watermark of a backfill

A split's first event is a jump from no time at all, so every job waited the whole jump delay for its first watermark, and a backfill with gaps trailed its reader by 20 s throughout.
The delay waits for contradicting records, which a backlog supplies much faster than live input. Two rules use that:

- A stage follows the first jump after the delay divided by a fifth of the split's events that are too old to be live input, and by at most 20, if no split is idle. It has its own entry, so a wrong record just after it still waits the whole delay.
- Each old event of a backlog counts as 2 ms of reading, so a jump is trusted after 10,000 further events. Stored ages include that time, and no format changed.

The cost: 100 wrong events that are alone at the start of every active partition for a second, or 10,000 in a row within a backlog, are now trusted. Both limits grow with `source.time-jump-delay`, except the count of 100.
With Kafka, 4 partitions and 4,000 events of two days ago, the first timer fired 1.1 s after the last write instead of 20.7 s (one run each, busy machine).
A first version also shortened the first jump of live input, which `ScheduleScenarioTest` requires to wait; live input keeps the whole delay.
In a second version the split itself trusted its first jump after 10 events and a second. An independent tester (a model) wrote a backfill to two idle partitions, 3 s apart, and 1,980 of the second one's 2,000 events were late;
12 wrong events before a pause of 3 s made all others late. So the split now only reports the backfill, the stage decides, and fewer events need a longer delay.
Trusting the first event at once was rejected, because it can be the wrong one. The last 10,000 events of a backlog with gaps still wait for the delay, unless the input is bounded.
