# Balancing by load and size

## Problem

Key groups and splits were balanced by count, and capacity checks took a worker's key groups to be of equal size. With uneven partitions, the reader
of the busiest one also had a full share of the keys. In a model with four workers and 48% of the records in one of eight partitions, it had over 1.5 times the mean load.

## Design

- A keyed task increments one array element per record, in the loop that already samples keys. A source task does nothing per record: its count is divided
  among its splits by the advance of their offsets, which also works for byte offsets. A report covers one ownership epoch, so no move distorts it.
- A read weighs as much as a processed record, because the [profiles](codecs.md) show costs of the same order. For a job that takes over 20 µs per record, the weight falls in proportion;
  otherwise its readers would get too few key groups.
- Load and size become one number, the greater of the two relative to its target. Splits and large key groups are placed first, and a bisection over that number cuts the rest into ranges.
- An automatic handoff needs both the average and the latest interval to be high. The average alone stays high for a minute after a short burst.

## Options for a rolling restart

The model has keys drawn as `floor(N * u^3)`, and partition i has a load proportional to 1 / (i + 2). Each cell gives the number of ranges after one and two restarts of every worker.
All options moved 2.0 to 2.15 times the state, where 2 is the minimum.

| A joining worker gets | 48 workers, from 88 | 200 workers, from 366 |
|---|---|---|
| Whole ranges if the donor stays within 3% of its target, and then parts | 192, 321 | 896, 1,344 |
| The same within 8% | 245, 432 | 1,142, 1,941 |
| The same within 15% | 313, 511 | 1,435, 2,428 |
| Within 3%, and no parts if less than that is missing (kept for other joins) | 228, 353 | 883, 1,302 |
| The share that the last worker left (chosen) | 88 after one | not run |

The wrong guess was that a greater tolerance keeps more ranges whole. With unequal weights a join is never the exact inverse of the drain, and every variant
fragmented further with each restart. So the leader remembers the assignment from before the drain.

## Failures

- With capacities of 1 and 200, the load of the large worker filled the small one to 100%. Ranges now stop halfway between the target and the capacity.
- After a key had become hot in the simulation, the average still held the earlier distribution and promised a gain. A plan must now also gain with the latest interval.
- A split moved only if that gained a tenth of its own weight, so a hot split next to a cold one never went to an empty worker. The gain is now relative to the lesser part.

## Cost

A plan for 1,000 workers and 200 splits took 14-24 ms for a recovery, 16-35 ms for a join and 18-59 ms for a rebalancing, in eight runs each on a busy machine, before replacements were added.
The added increment per record was not timed.

## On real processes

One run: three workers, eight partitions, 2,400 scans/s with skewed keys, 56% of them in one partition. The greatest load was 1.52 times the mean (2,491, 1,242 and 1,169).
One handoff, in the same attempt, made it 1.00 (1,635, 1,636 and 1,635), and the greatest state size 1.36 times the mean. Nothing moved in the following minute.
The estimate took a minute to reach its level, because the slow first records of a cold JVM lowered the weight of reads.

## Rebalancing took 1,000 workers down

With 1,000 workers and 200 partitions, every reader was above its share although no worker used a fifth of a core. The plan released key groups from every worker above 1.05 times
its share: 942 moves. Each worker then intersected every gain with every loss in `Move.listMoves`, on its heartbeat thread, for 1.5 s. Over 100 healthy workers were evicted, three times in six minutes.

| Change | Effect |
|---|---|
| Only a worker that is short of CPU time or memory counts as overloaded | That cluster does not rebalance at all |
| Only those workers give, at most four in a step | At most 8 moves for one busy reader among 1,000 (`ImbalanceDetectorTest`) |
| `listMoves` looks up each moved key group's sender in an array | Linear instead of quadratic |
| Only an assignment's first entry has the grid's slot count | A join changed all 1,000 entries; its update is now under 1.5 kB (`MeasuredPlanTest`) |

Tried and dropped: giving a returning machine its predecessor's share while other machines are still missing. The survivors that had taken the other machines' shares stay overloaded,
so the ordinary plan was over 10% better and the replacement was not chosen.

## A filling worker

The threshold of 1.25 times the aim was 94% of the capacity, but the input pauses at 90%. It is now 1.1, or 82.5%. Two faults appeared behind it. After its release the donor was the least used worker,
and got its key groups back. And with 16 key groups per worker, two more raise a recipient's load by 12%, which the test for a gain refused: among 1,000 real workers, one stayed at 86% with the state `INDIVISIBLE`.
