# Naming the bottleneck

During an overload, status showed a lag and each worker's time per record, summed over all stages. It could not say which stage was slow, or whether a key, a decoder or a sink was the cause.

## Measuring a task

| Option | Result |
|---|---|
| The thread's CPU time | Misses a function that sleeps or blocks, and light tasks share a thread |
| The existing time around `processBatch` | Misses timers, snapshots and the sources. A call that lasts seconds counts only at its end |
| Sampling each task's state from a timer | Needs a wake-up many times a second on idle workers, and aliases with the rounds of the shuffle |
| **A state for each task (idle, busy, backpressured), changed at the ends of a step** | Chosen. Time belongs to the task, whichever thread runs it |

A `Stopwatch` is one word, so the control thread reads the period in progress without a lock that a suspended task could hold.
A source's poll is idle until its first record. A task whose input waits for a cold key, a table or a call is busy: otherwise the stage that limits the job looks idle.
A `mapAsync` stage consumes its input at once, so it is busy while events await a call. A sink is measured from the log alone: it is busy while saved output is unpublished.

Workers average over 5 s and add about 50 bytes per operator to their report. Heartbeats are unchanged, and a new leader has the figures with the first report.

## Cost

The machine had a load of 40 to 110 on 32 cores.

| Measurement | Without | With |
|---|---|---|
| Two changes of state, with two clock reads: the most that a step adds | | 60-62 ns |
| Writing one record to a keyed edge, which now counts it; best of 3,000 rounds, three alternating runs | 66.2, 64.1, 66.0 ns | 64.7, 64.5, 64.9 ns |
| `bench --drain` with `ParcelFacilityJob` on 4 cores, thousand scans per CPU second, three alternating runs | 107.5, 89.3, 92.0 | 93.4, 85.2, 93.6 |

The last row varies by 20% between runs of one build, so it bounds the cost only loosely. A saturated step has hundreds of records.

## The rule

`BottleneckFinder` takes the operator whose *busiest task* is at least 85% busy, or 50% with backpressure before it and none after it. Means fail: with one hot key, a real stage was 22% busy on average and 100% on one task.
Backpressure alone fails too. That stage's source showed none for the first 10 s, because the queues took the backlog, and a memory pause backpressures the sources with no stage at fault.

## What real clusters corrected

- After a hot key had gone, the last task to work off its queue looked twice as slow per record, and its worker was blamed. A dominant key now explains a slow task first, and `slowest_worker` must last 6 s.
- Sampling every seventh record for a second missed hot keys below about 100 records/s. The first 64 records of an interval are now all sampled, and a quiet task's window grows to 15 s.
  That listed keys of an even load by chance (1.9/s shown as 6/s), so a count must now exceed twice the mean by five standard deviations, or be a fifth of the samples.
- A process that was stopped for two thirds of each 300 ms was not the `slowest_worker` after 13 s. Stalls far above the median now name it too.
- A sink's first publication took over 3 s and counted as a delay. The threshold is 5 s.

A key whose events are rare but expensive is not named, because keys are sampled by count. It shows as `SLOW_WORKER`, and the straggler detector can move it once.
