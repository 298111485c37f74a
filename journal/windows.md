# Panes, sessions and processing-time windows

## Problem

A sliding window had one map entry and one timer for each window of each event. An application developer measured 26 µs per event against 4 for a counter, and 1.4 GB after 3.6M events.
Panes need a function that merges aggregates, which released jobs do not have.

## One function for jobs with and without a merger

| Option | Verdict |
|---|---|
| Panes that keep the events, so that no merger is needed | The state grows with the events, and the accumulator sees another order |
| The released function beside a new one | Two implementations of late policies, retention and the view |
| Convert stored windows to panes | Impossible: the aggregates of overlapping windows cannot be split |
| **A window is its entry in the released map, merged with its panes** | Chosen |

Without a merger there are no panes, and the states and timers are the released ones. With one, the map has only closed, retained windows, and the open windows of an earlier job.
So adding a merger in a deployment is exact, with no conversion.

Retained windows cannot be panes. A late event that is rejected for a closed window still counts in the open ones, and through a shared pane it would appear in the closed window's view.
So a window is stored whole when it closes, with its own removal timer. A long retention therefore costs as much state as before.

The latest pane or session is a value, and only earlier ones are in a sorted map. For tumbling windows, where a pane is a window, that alone gave 1.1 against 1.7 µs.
Packing all panes in one value would be smaller and faster for counts, but each event would rewrite a window's worth of large aggregates. It was not built.

## A rejected timer ends a chain

With one timer per key, a timer that a failure policy or an operator rejects would leave all later windows unemitted. A timer at the next millisecond could fail without end.
A callback in the rejection would run the job's code without its timeout, and on a key that may be cold. So the engine registers a *marker* (`TimerChain`): an ordinary timer
with a very low timestamp, which names the rejected one and is itself never replaced.

## Sessions

- Events exactly a gap apart are in different sessions. Flink merges them. But a session closes at its last millisecond, so the result would depend on whether the second event precedes that watermark.
- Flink accepts an event behind the watermark if its own session would still be open, and can then emit overlapping sessions. Here such an event is late unless the stored sessions prove that it overlaps no removed one.
  The output is thus always the exact division of the accepted events.
- An event does not move the timer. The timer finds the extended session, and closes it at once if the watermark has passed that too.
- In processing time, an event joins the latest session until its timer has fired, whatever the clock says. Otherwise an outage would end every session, against T1.

## Processing time

A timer is at the window's end, because events can still arrive in a timer's millisecond. Two workers' estimates of the cluster time differ slightly, so a handoff could reopen a window.
A key therefore keeps the end of its last window for a second, which costs a second timer for a key that becomes empty (1.5 against 1.1 µs). A processing time in the checkpoint would be cheaper, and was not built.

An independent tester (a model) found that bounded input finished before these windows closed, and that a later window stage rejected their results, whose timestamp was the final watermark plus one.
Now a stage passes on the end, and status reports it, only after its timers up to one window size after its last event. Waiting for all timers would include the retention. The results follow the input's last event time.

## Measurements

All ran on a busy machine. A count over 60 s that slides by 5 s, with 300,000 skewed keys, on a local cluster with two workers. It is the workers' CPU time for three successive backlogs of 3.6M events; the first includes the compiler.

| Job | µs per event | Greatest state |
|---|---|---|
| Counter | 4.7, 2.8, 2.7 | 21 MB |
| Without a merger | 32.7, 25.0, 23.2 | 616 MB |
| Panes | 17.2, 8.4, 7.3 | 147 MB |

Most of what remains is per result, of which this input has more than one per event. `WindowBenchmark`, µs per event in the last three of four rounds:

| Step | 300,000 keys | Keys with 15 events each |
|---|---|---|
| The released function | 12.3-13.3 | |
| Panes | 4.1-5.0 | 1.5-1.7 |
| Prefetch all timers with the earliest timestamp, and read a sorted map without writes directly | 23% less, in a simultaneous run with 1.5M events | 1.4-1.6 |
| Close up to 16 due windows in one call | 2.9 | 0.9 |

The last step helps only when the watermark passes several slides at once, as it does here at the end. Its first version held or rejected the first of the 16 windows when a later one failed,
which `WindowStageTest` showed. The engine now repeats such a call for one window.

In one profile of Nexmark's q5 before the last two steps and one after, timers fell from 18% to 9% of the workers' CPU time. In q5, q8 and q12 the window stages now take about 30% of it.
