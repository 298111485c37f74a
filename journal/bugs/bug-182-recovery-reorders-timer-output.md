# A replay reorders a processing-time timer's output and later events (open)

It was a known limit of 0.3.0. An independent tester (a model) showed it with `recovery_reorders_timer_output.py`. A stage forwards START from a timer after 30 ms, and CANCEL at once; the next stage arms and cancels a timeout.
A query shows the cancellation, and a worker is killed. The replay applies START and CANCEL together, so the timer's output follows CANCEL, and the timeout is published.

## Why no replay can repair it

Take two runs with the same records, the same timestamps and the same last checkpoint. In the first, the worker applies START at once, and the timer precedes CANCEL. In the second, it is 50 ms behind, and applies both together.
A query shows the result, and the worker is lost. The survivors have the same data in both runs, so any replay gives both the same order, and contradicts the query in one of them.

| Option | Result |
|---|---|
| Order a replayed key's timers and events by the records' timestamps | Not built. It repairs the first run and breaks the second: an event that deleted its timer in time would now follow it, so the recovery would publish a false timeout in a job with a single stage. Files have no timestamps. Release 0.2.1 estimated such times, and [had six open bugs for it](../time-in-recoveries.md) |
| Replicate the order of each timer and event before an answer shows it | Exact, but every answer after a timer would wait for a backup. It needs a new log and protocol |
| Answer only from checkpoints | Exact, and available for each read as a saved read |

A job can avoid it by keeping the cancellation in its state, so that either order has the same result. The script still fails, and `DataflowTimerOrderTest.repeatsTheOrderThatAQueryHasShown` is marked as an expected failure.
