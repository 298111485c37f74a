# The fleet runs of 0.3.0

## The question

One machine of 32 cores cannot run `peyto`: its 200 workers alone need over 30 cores, and Kafka and the generator about as many. On `dense`, nearly every queried key has changed since the last barrier,
so it cannot show what answering unchanged keys gains, and `--noise` stops processes but not their kernel or network. That leaves three questions for separate machines:

1. How long do 200 workers on unselected machines take to serve after a machine's loss, and what do they wait for?
2. Do the machines whose hosts withhold CPU time get drained, and stay out?
3. Does a deployment keep every query's wait under 0.3 s with 200 workers?

The smallest fleet that answers them is that of the earlier `peyto` runs, with 316 cores. 1,000 workers wait until its results have been acted on.

## Run 1: commit 55516048, seed 27011

[The manual](../docs/performance.md#peyto) has the summary. A machine was cut off every 41 s, and replaced by new workers on the same machine 25 s later. The fifth had returned from a drain just before.
The times of the workers count from the attempt's start, as median and maximum.

| Loss | `serving_seconds` | All serve, ms after the last heartbeat | Rollback, ms | First marker, ms | Not good in 1.5 s |
|---|---|---|---|---|---|
| 1 | 0.80 | 652 | 29, 202 | 192, 272 | 5,544 |
| 2 | 1.11 | 947 | 25, 166 | 383, 421 | 22,095 |
| 3 | 0.74 | 554 | 25, 83 | 117, 161 | 2,267 |
| 4 | 0.57 | 530 | 20, 58 | 96, 127 | 2,137 |
| 5 | 0.53 | 515 | 18, 62 | 76, 102 | 1,533 |
| 6 | 0.63 | 653 | 18, 104 | 145, 179 | 3,650 |
| 7 | 1.40 | 1,127 | 25, 227 | 366, 608 | 21,224 |
| 8 | 0.75 | 637 | 18, 81 | 113, 166 | 4,049 |
| 9 | 0.81 | 532 | 15, 51 | 87, 135 | 2,959 |
| 10 | 0.82 | 680 | 20, 146 | 142, 228 | 4,288 |

0.2.1 served after 1.1-1.8 s on another fleet of this size, whose hosts withheld 24 cores. Those are different machines, so the difference is no measured gain.

**Detection is steady.** Every attempt was committed 362-383 ms after the last heartbeat, and no machine's gaps lengthened that. It is also the floor: a recovery time of 0.4 s leaves about 50 ms for all the rest.

**Changed keys still wait for the slowest machine.** The median worker had rolled back after 15-29 ms, but the median marker came after 76-383 ms, and followed the slowest worker's rollback.
In the two worst losses that worker was on a machine that was degraded at about that time: one was being drained, and the other was found 15 s later.

**Degradation moves between machines.** Nine machines were found degraded in 11 minutes, each after its host withheld 47-68% of its CPU time. Seven were judged healthy again after 62 to 394 s, and one of those was found degraded a second time.
Most machines lost 1 to 2 of their 8 cores on average, which is under the limit for a drain. So draining removes the worst, but 0.4% of the queries stayed late, and p99.9 was 2.6 times Valkey's.
The load machines lost 10 of their 64 cores too, and Valkey's p99.9 was 162 ms from one of them: part of the late queries are the generator's, and such machines should have been replaced.

**The checkpoint log starved.** The longest gaps between saved checkpoints were 221, 74, 39 and 35 s, and 21 of 182 were aborted. MinIO stalled single writes for over 20 s. Each abort discarded all that was written, and the next entry was larger: the one that ended the first gap had 4.1 GB.
Of the ten aborts in that gap, four were by handoffs, three by one late worker, and three by the losses. Draining degraded machines sooner makes handoffs frequent, which made this worse. This is `slow-store-starves-checkpoints`, and comes first:
optional handoffs should wait for an upload that progresses, a retry should keep the finished objects, and backpressure should bound an entry.

**Deployments** took 14 and 8 s from the command's start. Late queries were also frequent during their warm-ups: about 22,000 and 3,000. The first coincided with the drain of two machines, so the warm-up's own share is unknown.
A leader stepped down 4 s after the second, because a log write took over 500 ms. Whether the deployment caused that was not examined.

`serving_seconds` counts from the fault, so for a deployment it includes the preparation and is not the pause.
