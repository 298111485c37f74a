# Where the time of a recovery goes

## The question

[The first fleet run](fleet-0.3.0.md) gave only medians and maxima, on clocks that differed by 60 ms, and did not record what the machines did meanwhile. One machine cannot run `peyto`. So these questions need the 52 machines of that run:

1. When do half, 90% and all of the machines finish each phase of a recovery, what do they do until then, and why is the last one last?
2. Where does the system break under one very busy partition, and under twice the load?
3. Do saved checkpoints now keep completing through drains and losses?

## Run 1: commit 985ad244, seed 31007

`peyto` on the machines that [the manual](../docs/performance.md#fleet) describes, unselected. The hosts withheld 7 of the workers' 200 cores in the steady state. Six machines were cut off, of which two had been drained and cost no recovery.
No answer violated a promise, and all 3M parcels equalled the oracle. `benchmarks/fleet/report_phases.py` gives the tables. Times are ms after the cut, with each machine's clock corrected, and medians of the four losses.

**The limit is about 260 ms.** A network outage of 250 ms must cost no rollback. After it come a Raft commit (3 ms), the plan and three hops (4), and a client's table and read (4), at this network's round trip of 2 ms.
Applying half a second of input again takes 0.5 ms on 192 cores, at the data path's floor of 510 ns per scan. The last query was answered after 490-770 ms, **1.9 to 2.9 times the limit**.
The recovery times, which allow each query 100 ms, were 0.46, 0.39 and 0.33 s. The second loss had none, for the reason under the table.

The shares are those of all worker machines' cores, from the median end of the previous phase to this one's 90%. Kernel time is mostly sending and receiving, and includes the network's tunnel.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Withheld | Idle | Waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Has the attempt | 346 | 353 | 366 | 19% | 17% | 0% | 4% | 59% | The timeout of 340 ms. The work is the old attempt's | Its control thread waited for a core for 27-41% of the time, or it collected garbage |
| Has rolled back | 379 | 393 | 406 | 42% | 22% | 0% | 5% | 32% | A core: a keyed task ran for 6% of the time and was runnable for 22%, beside compilers (7% and 23%) | A host withheld 35-39% in two losses. Otherwise compilers or the collector |
| Has its lease | 394 | 400 | 408 | 31% | 20% | 0% | 6% | 44% | The lost workers' leases, and the slowest survivor's release | No tail |
| Has caught up, and serves | 430 | 434 | 438 | 28% | 21% | 0% | 6% | 46% | Every source's replay marker | No tail: all wait for the same marker |
| A load machine has its last slow answer | 496 | 544 | 558 | Not measured | | | | | A table, the new owner's status and a read | In the first two losses, the last came 170-200 ms after the workers served, and then 45-100. Cold client code is the likely cause, and was not profiled |

| Request, steady state | Typical | Slowest 1% | Limit |
|---|---|---|---|
| A query | 2.5 ms | 11.5 ms | 2 ms, one round trip |
| A scan, until it is queryable | 66 ms | 103 ms | About 30 ms: the producer lingers for 25, and five hops take 5. The gateways' rounds add the rest |

So the machines mostly wait, and the long tail of a phase is only 4-14 ms. Four fifths of the time until the workers serve is the timeout, which the promise about outages sets.

### The real tail is a degraded machine

Of the run's 50,000 queries that were not good, the four recoveries had 10,200. Nearly all others went to two machines, in the seconds before each was drained.

| Machine | Its host withheld | Late queries | Found degraded after | Drained after |
|---|---|---|---|---|
| The first | 66-67% | 21,000 | 16 s, with a change of leader meanwhile | 27 s |
| The second | 60-68% | 9,800 | 10 s | 22 s |

Moving its splits first did not lower the first machine's late queries: they are those for its own keys. The rules explained many late seconds by compilation or more input, which cannot explain withheld time.

| Greatest share withheld from one machine | Under 50% | 50-60% | Over 60% |
|---|---|---|---|
| Late queries per second, this run | 8 | 170 | 680 |
| The same, [the first run](fleet-0.3.0.md) | 120 | 225 | 560 |

Replaying both runs' records, for a drain after 2 s above a limit:

| Limit | Drains | Of those, needless: under 5 more seconds above 44% in the next minute |
|---|---|---|
| 44% | 50 | 23 |
| 50% | 33 | 10 |
| **55%** (chosen) | 24 | 4 |
| 60%, which is reached up to 35 s later | 17 | 5 |

Such a machine is now drained in the first handoff, whatever its load. That handoff took 3.4 to 6.5 s, because the slow machine sends the seeds. Promoting its backups instead would need no seed, but leaves the key groups unprotected (M7).

### Three times the load

With 1.2M scans/s and 120,000 queries/s, the workers used 45 cores, and all served 531 ms after a loss: 100 ms later, all of it before the marker. The load machines were saturated, so the run is invalid and its 97.8% good queries say little.
**No checkpoint was saved** in its 10 s of steady state, and the latest was 14 s old at the loss. The busy partition was not run: the generator cannot change the partitions' shares after a preload.

## Run 2: commit be31f00e, seed 31019

This commit has the earlier drain and [the kept parts of the log](kept-parts.md). The machines were others and noisier: their hosts withheld 19 of the workers' 200 cores. So **the two runs measure no gain**.
Of ten cuts, one hit a drained machine. Again no promise was violated, all parcels were exact, and no rollback was needless. The run is invalid, because four losses had no 10 good seconds.

| Phase, median of nine losses | Half | 90% | Last | Computing | Sending | Disk | Withheld | Idle |
|---|---|---|---|---|---|---|---|---|
| Has the attempt | 340 | 358 | 381 | 16% | 15% | 0% | 13% | 56% |
| Has rolled back | 373 | 399 | 464 | 33% | 18% | 0% | 13% | 36% |
| Has its lease | 413 | 417 | 444 | 19% | 15% | 0% | 12% | 54% |
| Has caught up, and serves | 510 | 526 | 564 | 19% | 17% | 0% | 13% | 50% |

| Loss | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| The last rollback, ms | 741 | 558 | 422 | 464 | 415 | 402 | 459 | 687 | 557 |
| The median lease | 613 | 424 | 413 | 392 | 398 | 379 | 371 | 695 | 615 |
| `serving_seconds` | 1.25 | 0.64 | 0.55 | 0.62 | 0.56 | 0.54 | 0.61 | 0.88 | 0.92 |
| Recovery time, s | None | 11.5 | 5.9 | None | 14.5 | None | 0.57 | 13.6 | None |

The median of 0.62 s is 2.4 times the limit. A query took 2.8 ms typically and 36 ms at the slowest 1%, and a scan 80 and 508 ms.

- **Drains start at once.** Four times, a machine at 59-70% was out 3-8 s after it was found. A loss delayed two more drains to 11 and 12 s. Outside the recoveries, no burst had over 1,900 late queries; run 1 had three larger ones, of up to 5,900.
- **The log no longer starves.** 432 checkpoints completed and 3 were aborted. The longest gaps were 10.6 s in the preload and 6.8 s after it, against 221 s in the first fleet run.
- The busy partition failed to start again, from an error in the run's own script, and remains unmeasured.

The runs cost 71 and 84 core-hours, and that error 19 of those.

## What stands in the way

1. **The timeout**, 340 of about 560 ms. Only giving up the promise about outages of 250 ms shortens it.
2. **The slowest survivor.** On noisy machines the rollback's tail is 65 ms, and everyone then waits for that machine twice: for the release of its lease (losses 1, 8 and 9), and for its marker.
   Losses 1 and 9 came during the drain of a machine that had lost 70%. Shorter grants while a machine is suspected would bound the first wait at about 520 ms (calculated).
3. **Bursts below the drain's limit.** A recovery time needs 10 s with at most 60 late queries each. Bursts of 500-1,800 came from machines that no rule drained, and two slow load machines added 19,000 of the run's 109,000.
   A worker's stall delays its own keys whatever the cluster does, since backups answer no queries. The measure that would find the rest is the lateness that clients see for each machine, which workers cannot observe: the network's tunnel stalls outside them.
4. **The cost of a wake-up.** A worker of `peyto` uses 148 ms a second in 583 wake-ups. Its query thread takes 52 ms for 300 queries, and the generator's client 110 µs for each, so most of it is these virtual machines' cost of a system call. Fewer, larger workers are the remedy.
