# Two machines lost together

## Problem

A worker spread its backups over four holders, each selected by load from the whole cluster. A machine of eight workers therefore shared key groups with almost every other machine,
and the loss of nearly any two needed the store: 5 to 6 s on a fleet, against about 1 s for one machine.

## Options

The planner's own output for even loads gives these figures. "Pairs" is the share of all pairs of machines whose loss needs the store. "Heir" is the greatest load that one machine's loss adds to a worker, and to a machine.

| Machines × workers | Placement | Pairs | Holders per worker | Heir: worker, machine | First plan, ms |
|---|---|---|---|---|---|
| 25 × 8 | Anywhere | 98% | 4 | 26%, 13% | 20 |
| | Four partner machines | 17% | 4 | 26%, 26% | 42 |
| | The same, two backups | 0 | 6 | 38%, 36% | 68 |
| 50 × 20 | Anywhere | 99.8% | 4 | 31%, 7% | 55 |
| | Four partner machines | 8.2% | 4 | 31%, 27% | 83 |
| | The same, two backups | 0 | 6 | 40%, 30% | 183 |
| 200 × 5 | Anywhere | 19% | 4 | 31%, 11% | 28 |
| | Four partner machines | 2.0% | 4 | 31%, 27% | 44 |
| | The same, two backups | 0 | 5.9 | 40%, 31% | 133 |

Both are built. Partners are always used: they add no message and no load to the busiest heir, which determines the recovery time. They do concentrate a loss on four machines, each of which gains a quarter until the next rebalancing.
Two partners would halve the share again, but would add half to each heir.

**Partners are derived from the existing backups.** The first idea was a ring of the machines, with two neighbors on each side. With zones, a ring needs ranks within each zone, and one loss shifts half of them. Fixed groups of five do not
divide every cluster, and a group that loses a member overloads the rest. So the planner keeps the pairs that share the most key groups, and then pairs the machines that lack partners. That needs no stored state, and a new leader finds the same pairs.

**Only a periodic plan moves a backup to a partner.** A handoff keeps a key group's backup, wherever its new owner is, because another seed would delay the drain. After ten rounds of a loss and a join among 25 machines, the 50 pairs were 50 to 52.

**A promoted key group keeps its other backup.** The simple version dropped it and seeded two new ones, which takes about 10 s. Two machines are seldom noticed in the same millisecond, so the second loss would often have needed the store after all.
The new owner now connects to the other holder at its first barrier, and sends deltas before that holder has answered, as after a handoff.

**Both backups are promoted, each with half of the range.** The log lists holders without a rank. Taking the first would have given the holders with low incarnations two ranges each.

## What failed

With few candidates, the old costs gave one holder two ranges of the same machine, and one machine two ranges of the same owner. Both now cost 8 instead of 2.
The last range of a second backup can still find only holders that have two already, which is why its heirs gain three eighths and not a quarter.
