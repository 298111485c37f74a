# The slowest queries, and `history` in a pipeline

On `dense`, the query p99 and p99.9 were 2.9 and 7 ms, against targets of 1 and 3. A probe had shown that the p99 waits in run queues and the p99.9 for young collections.
**Both targets are missed.**

## Options

`keyflow bench --profile dense --parcels 150000` on 20 otherwise idle EPYC vCPUs, without the ahead-of-time cache. The commits with and without reserved cores alternated. Each figure is one run, in ms.
The runs with a p99 above 3.7 ms also had a higher freshness p99, in every configuration, and their cause is not known.

| Collector | Reserved cores | p99 | p99.9 | Resident GB |
|---|---|---|---|---|
| One thread, young generation of 80 MB | No | 3.8 (invalid), 2.6, 2.5 | 15.5, 8.4, 10.2 | 3.0-3.2 |
| | Yes | 2.7, 2.6, 4.4 | 10.1, 9.8, 25.0 | |
| **Four threads** (chosen) | **No** | 2.5, 2.1, 19.5 | 8.0, 5.1, 41.7 | 3.0-3.2 |
| | Yes | 2.2, 2.5, 2.2 | 6.1, 9.2, 5.6 | |
| Young generation of 240 MB | No | 2.7, 2.3, 13.7 | 11.9, 10.4, 33.3 | 3.7-3.8 |
| | Yes | 2.2, 2.2, 2.2 | 8.1, 7.8, 8.6 | |

- **Four collector threads** gave a median p99.9 of 7.1 ms over their six runs, against 10.2. The ranges overlap. The workers' CPU time and the freshness did not change. On saturated cores the median pause
  was 30-41 ms with three threads and 29-40 with one, and the longest 82 and 91, but 162 with three during a preload. Recovery time was not measured. Small workers keep one thread.
- **A larger young generation was the wrong guess.** In one cluster, a worker with 240 MB collected every 10 s instead of every 3, and copied the same 2.5 MB each time, so its collector took 0.6 ms/s instead of 1.8.
  But the p99.9 did not follow, perhaps because runs this short are dominated by the larger collections after the preload. It would also need `InitiatingHeapOccupancyPercent=25`, or old garbage grows to the young generation's size.
- **Reserved cores gained nothing measurable.** The commit "Keep data threads off a quarter of the cores while the load permits" has them, and the next one removes them. Tasks, transports and blocking calls avoided
  the last quarter of the cores while the worker served and the load was below 75% of the other cores. `dense` used 4.2-4.6 of 8 cores, which is that threshold, and the runs did not record whether the reservation was active.
  The earlier experiment, which lowered a probe's p99 from 2.0 to 0.4 ms, also confined the query threads to the reserved core.

## What separates the figures from their floors

- The benchmark's latency includes its generator's waits. Its p99 was 2.8 ms with almost no scans on a busy machine, so it may be unable to show 1 ms. Report the server's own share first, then try the reserved cores again.
- A query allocates little: 6% of a small worker's allocation, half of it the view's own objects. With about 5,000 key groups, a collection copies 2-3 MB at either size. That is presumably what each barrier creates per key group and keeps
  until the next snapshot. Keeping it in arrays or off the heap would shorten every pause.

## `history` in a pipeline

`benchmarks/time_queries.py --parcels 30000 --runs 5 --rows 'history.*pipeline'` on a busy machine: 13.9 µs of CPU time per key (12.4-15.3) against Valkey's 6.2 (5.7-6.6), a ratio of 0.45. **The target of 0.8 is missed, and nothing was changed.**

| Part of the query thread | Percent |
|---|---|
| Rendering 32 scans as JSON | 26 |
| Decoding them | 19 |
| The view's stream, which adds the parcel ID | 7 |
| Sending, in the kernel | 24 |
| Parsing, prefetching, the lease and copies | 24 |

The last two rows alone cost as much as Valkey. A ratio of 0.8 leaves 1.1 µs for the first three, which take 7.2. Rendering directly from the stored bytes would need a view that names a list instead of a function,
and would reach about 0.6 by these shares. Only stored JSON could reach the target, and it takes over three times the memory.
