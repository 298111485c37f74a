# A dashboard that explains an overload, also afterwards

**Problem.** Tried as an on-call engineer would, the page could not name the slow stage, and five minutes later showed no trace of the overload, because its charts held only what it had polled itself.
It also showed old or unknown values as current: a line across an outage, backups on dead workers, a green state for 6 s with all coordinators paused.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the charts come from | The page's own samples with gaps added; the leader's history | The history. The page's accumulation is deleted, so two people see the same chart |
| How to poll the history | The shown period each time; append new samples; the whole history once a minute, and its last 1-2 minutes each second | The last. Samples merge as they age, so appending would diverge. With the whole history in the page, the incident list covers all of it whatever the period, and an overload of three hours ago is on the first view |
| A line between samples | Interpolated; one step for each sample | Steps. A sample covers 5 s to 10 min, and interpolation is what hid the outages |
| When the state is unknown | At the request's timeout (3 s, twice); at an answer's age of 2 s | The age, by the wall clock, because timers stop while a computer sleeps |
| The graph's layout | A library such as dagre; layers of flex boxes with measured edges | Flex boxes, in about 100 lines: the page has no build step and loads nothing from outside. The same layers turn vertical in a narrow window. An edge gets an empty node in each layer that it crosses, because it would otherwise pass behind a stage and seem to feed it |
| Who judges | The page, from the workers' figures; the leader | The leader names the bottleneck, the slowest worker and the health. The page's maximum of `nanos_per_record` changed every few seconds under an even load, and cannot see a starved worker |
| A lookup's owner | The coordinators in turn; all at once | All at once. In turn, one dead coordinator produced "No coordinator names the key's owner" while two did |

## What screenshots showed

- A filled area under each line could not be told from the grey of a gap. The fill is gone.
- Headings said "Now" above dimmed values. Only a current value has that word.
- After a few faults, their ten incidents had moved the overload out of the visible rows. The last overload now has a paragraph of its own, and the table a filter by kind.
- During an overload a sink showed "0/s in" behind a stage with 642/s out, because checkpoints were delayed. Its rates are now "saved" and "published".
- On a phone, the mark of a truncated key and the cause of an incident were outside the window.

A key with a line break had the same fault as a truncated one: its link found nothing, because an `input` element drops line breaks. The lookup now keeps the linked key itself.

## Limits

A sample has no edges, so the graph of a past time uses the present job's, and draws an operator that a deployment has removed without any.
