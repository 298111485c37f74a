# A closed window stayed in the view after its timer was rejected

An independent tester (a model) found it with `rejected_window_stays_in_view.py`: a tumbling window without a merger, whose result made a later function throw, was listed for ever.

The engine replaces a rejected timer by a marker, so that the function can do the rest of that timer's work. `FixedWindowFunction` handled a marker only for panes.
It now also removes the whole window whose removal time the marker names, which with a retention is an earlier window than the one whose result failed. It costs nothing unless a timer is rejected.
`WindowStageTest.removesAWindowWithoutAMergerAfterItsTimerIsRejected` shows it, and the script passes.

## What the row also lists

| Case | State |
|---|---|
| A rejected timer's result cannot be replayed | Unchanged. The default policy holds the timer and loses nothing; a rejection is the user's decision to omit that result |
| `processing-window-repeated` | Open, with an expected failure. A key forgets its last closed window after a second. Remembering it for ever would keep every key, and a bound for the whole stage would put all events into one window for as long as a clock had been ahead |
| `even-clock-tie` | Unchanged. The worker's clock only selects a time between the two middle coordinators' clocks, so it matters only if one of those is wrong too. Always taking the lower one would follow a single wrong coordinator |
