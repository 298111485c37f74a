# Starting offsets, bounded input and side outputs

## Problem

A job could only start at the earliest offsets, so none could take over from a consumer group. Event time advanced only with input, so the last windows of a
finite input never closed.

## Fixing the range

The leader resolves starts and ends into ordinary positions (`next_offset`, `end_offset`), which enter the log with checkpoint 0, with a deployment's attempt or with a restore.
Letting each reader resolve `latest` was rejected: a loss before the first barrier would move it. Ends come from `SourceReader.fetchWrittenEndOffsets`, which every connector already has, and the
engine cuts the splits (`BoundedReader`), so old custom connectors can be bounded. Only consumer groups needed a new method.

A partition without a commit or a map entry is an error unless it is empty. Starting it at its beginning repeats what the previous job has counted, and starting it at its end skips records.

## The final watermark

| Option | Result |
|---|---|
| An ended split sends the greatest watermark | Beside an idle unbounded source, the stage takes the active or the greater watermark, and all later events are late. Rejected |
| An ended split is idle, and a separate component says whether all input has ended (chosen) | The existing rules for idle input apply beside an unbounded source, and stored watermarks stay real times |

The component merges by maximum, and carries the input's greatest event time. A stage passes it on once it has no event-time timer and no held event.
The checkpoint records it, so that a job that would give the stage more input can be refused.

## Timers that never stop

At the final watermark every timer is due, so a periodic one runs for ever.

| Option | Result |
|---|---|
| Fire only the timers that exist at the end | The common timeout, which registers itself again for the last event's time, loses every last result. Rejected |
| Hold the key, as for other timer loops | 100,000 outputs for each key, and the job never finishes. Rejected |
| Let the function see the final watermark; end a chain 100 timers after the last event time, with a rejected record (chosen) | A periodic timer that ignores the watermark emits 100 times too often |

A backlog can end while the watermark is far behind, so timers up to the last event time see that time as the watermark; otherwise a function that stops at the final watermark would stop early.
The count is not checkpointed, so a recovery can lengthen an endless chain. Sliding windows need size / slide timers, and declare their chains finite.

## Side outputs

A side output's value is wrapped and passed to all edges, whose transforms select their own kind. So it shares the call's provisional output, its channels and its watermarks, and no format or message changed.
Separate edge lists for each tag would have needed the same in the worker and in the harness. A stage without a consumed side output has no extra step.
