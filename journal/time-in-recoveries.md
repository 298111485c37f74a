# One rule for time in every recovery

## Problem

Release 0.2.1 had two rules. An ordinary recovery fired overdue timers before it read any input: after a stop of 20 s, all 220 timers that events had deleted 5 s early fired and were published.
A fallback tried to repeat the lost checkpoints' timers and expiries. It estimated each call's first time from the barriers around its offset, deferred keys to sort their events, and ran functions twice to
guess whether they read the system clock. That took 3,000 lines, had 14 documented exceptions and six open bugs, and refused keys for 6 to 11 s. The entries `bug-new-fallback-*` describe each patch.
The times had never been recorded, so no patch could recover them.

## Options

| Option | Result |
|---|---|
| More patches of the replay clocks | Not tried again. Each earlier one added a case |
| Record the barriers' times, and issue them again in the replay | Not built. It needs regular barriers that are never skipped, logged watermarks and reads with an end offset, and timers would have a resolution of 250 ms |
| Save a checkpoint every second, and keep timers behind the input after any interruption | Chosen. A timeout that was not saved can be late or omitted |

Deleting the replay clocks removed 3,042 lines of the product and 2,973 of tests.

## How timers wait

| Option | Result |
|---|---|
| Always wait for the input | Rejected. Every timer would be late by the lag's resolution |
| Wait only at the start of an epoch | Built first, and wrong. A pause of all nodes for 12 s starts no attempt, and an independent tester (a model) then saw 190 of about 400 deleted timers published. The wait now also begins at a lag of 1 s |
| Wait until the input that existed at the attempt's start is applied | Not enough. A long catch-up has a second backlog when it ends, which timers would overtake. The wait ends only under a lag of 500 ms |
| Let each source task declare that it has caught up | Rejected. With a slow function, that marker is seconds old when it leaves the queue |
| Use the time behind `lag_ms`, with a timeout in the keyed task | Rejected. That time stands still both in a long backlog and behind a dead partition, and only the source can tell them apart. It also omits earlier stages' timers |
| A second time in each progress message, which omits stalled splits | Chosen. It costs 8 bytes per message |

A split does not count as stalled while its task reads another split's first backlog, is paused, or waits over a second for later tasks or the store. A handoff passes the stall on, or frequent handoffs would starve the timers. A key that fails while the job keeps up delays no timer, or each bad event would delay all later timers by 30 s.

A pause for memory first seemed a reason to release all timers. But a large catch-up often pauses until the next checkpoint frees its undo log, and would then publish false timeouts.
So only a worker whose state itself is full releases its timers at once. For the others, the pause counts as a stall.

The check of event times against the clock also used the cluster time at first. In seed 1381, workers whose clocks had been stopped for 9 s read the last events before a coordinator replied, took them for future ones, and never fired their event-time timers. That check uses the wall clock again.

## Keys with overdue timers

A task delays its expiry for its overdue timers, but a checkpoint had one source time for each stage, the greatest. After a recovery or a handoff, over half of 800 timers found empty state.

| Option | Result |
|---|---|
| The least source time | Rejected. Keys of the other tasks would return after their saved expiry |
| No key with a due timer counts as expired | Rejected. A key that had expired would return when a later timer becomes due, unless a sweep had removed it |
| A task with overdue timers records a limit for its key groups | Chosen. Other checkpoints do not grow |

The simulation then still found saved expiries that the running job did not have, in 4 of 300 seeds. A stage that withheld its source time forwarded none, so a later task that had missed one value stayed behind the others.
The forwarded time now never decreases.

## TTL at the memory limit

Input waits for memory, and expiry waited for input, so a job whose TTL would have freed its state never continued. There is no exact answer: whether a key's next event was in time is in the input that does not fit.
A full worker now advances its own source time in steps of 1/64 of the TTL, up to the job time. The oldest keys go first, and it stops as soon as the input resumes. A jump to the job time would have expired a whole backlog's keys at once.

## Measurements

On real processes with 4 cores of a loaded machine, one run each:

| Check | 0.2.1 | Now |
|---|---|---|
| Published timeouts that events had deleted in time: a stop of 20 s, and a paused worker | 220 of 220, 149 of 209 | 0 of 220, 0 of 219 |
| Overdue timers that found their key expired after a drain or a kill | Over half of 800 | 0 of 800 in each of four faults |
| Early timers with one clock 60 s ahead | Up to 25 s early | 0 of 600 |
| Refused keys in a fallback of 300,000 events with a later TTL | 6 to 11 s | 0.8 and 1.8 s |
| State at the memory limit with a TTL of 40 s | Input stays paused | Input resumes, and the counts are exact |

The differential check of fallbacks compares every key's log of calls before and after the fault. It was written for the replay clocks, so it keeps 8 s or more of input unsaved, by a long `checkpoint.save-interval` or a store outage.
In that form it still reports what T3 permits: later processing times, timeouts that come later or never, and keys that an event renews instead of following their expiry. Its two patterns of timers that are deleted in time differ in nothing but those times.
With the default interval, and a fault that follows the next saved checkpoint, all keys were equal in all 13 rounds of its six variants.

## Timers that waited for a failing source without end

A wait for credit does not count toward `source.max-timer-delay`, and only a successful step ended that wait. If an attempt's first step had no credit yet and every later one failed to read,
timers waited until the source worked again. The test's one seed had missed it; it showed when another pace of flushes changed the random draws. 14 of 30 seeds failed, and none does now that a failed step ends the wait too.

## The independent fallback scripts

The nine scripts compare every key before and after a fallback, with input that stays unsaved for 10 s. Five pass once the differences that T3 allows are ignored (call times, returning keys and omitted timeouts), and no fallback refused keys for over 1.4 s.
The other four label a timer that has not fired again yet as a missing entry, so their labels cannot separate it from a lost event. A copy that compares the input events by themselves found none missing or repeated in the stages without a TTL, and no timer fired that an event had deleted in its own stage.

One pattern differs in two of the four. A first stage's timer starts a timeout in the second stage, which a later event deletes. After the fallback the first timer is later, because it counts from the present, so the deletion can arrive before the timeout exists and miss it.
That follows from T3: the timer's output and the event are reordered. Only event time keeps that order.
