# Telling a slow worker from a saturated one

## Problem

Three of six fleet runs evicted one to three healthy workers as slow while cold JVMs loaded a backlog. The rule was 4 times the median elapsed
time per record, or late heartbeats, for 5 s.

```sh
keyflow bench --workers 16 --parcels 200000 --partitions 16 --hot-partition-share 0.2 --duration 5s
```

On 4 cores this evicted nobody, although single samples of healthy workers reached 25 times the median. With six workers pinned to one core and ten to the
other three, a difference of 1.8 in their share of the CPU, it evicted two. One had 102,133 ns per record against a median of 5,577 ns, and about 1,000 ns when its core had room.

Elapsed time includes the wait for a core. The slowest machine is the bottleneck, so it is saturated while backpressure idles the others. A factor of 2 in
speed thus becomes a factor of 20 in the measure.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A higher threshold | Healthy workers reached 18 times the median for seconds. A worker that runs a tenth of the time has about 10 |
| The task threads' CPU time | It does not see a throttled process or a noisy neighbour, the usual slow workers |
| A grace period after the start | A backlog also follows a burst or a Kafka outage, on warm JVMs |
| The process's CPU time against the median | Backpressure gives all workers about the same number of records, and so the same CPU time |
| Accept elapsed time only when load does not explain it | Chosen |

## The rule

| Before the slow period | Further evidence | Duration |
|---|---|---|
| The job kept up, and the worker was not slow, for 5 s | Its throughput is at most 1.5 times what it was, or up to 15% more if the input was uneven; at most 0.9 times if the job now lags | 5 s |
| The same | The job now lags, and its throughput has not risen | 10 s |
| Anything | The job keeps up | 30 s |
| Anything | The workers on its machine get under a quarter of its processors | 30 s |
| Anything | It uses over 4 times the median CPU time per record | 30 s |

The second row came later. In the simulation, a worker that was 180 times slower per record kept 92% of its throughput, and so stayed for 30 s. A first fix asked that the slowdown precede the backlog by 2 s, which depended on the seed.

That row failed too when a worker that was 400 times slower happened to keep 107% of a noisy earlier average. It now allows for the input's ordinary variation, up to 15%. A worker with over
50 times the median cost, twice what saturation has caused, is judged as if the job kept up.

## Results

| Run | Before | After |
|---|---|---|
| The command above, with uneven cores | 2 evictions in 1 run | None in 3 runs |
| `bench --workers 4 --fault slow-worker` | Not run again | Removed; recovery time 7.6 s, longest refusal 0.29 s |

[Whole machines](degraded-machines.md) have further measures.

Not handled: under a lasting backlog, a worker that has been slow from its start stays if its machine's workers use a quarter of the processors that its JVM sees.
`-XX:ActiveProcessorCount` makes that more likely.
