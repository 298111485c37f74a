# The fleet runs of 0.2.0

No machine was selected, but for two load machines left out in run 6. All runs had TLS, backups and a partition with a tenth of the scans. A quarter fleet has 56 workers on 7 machines, with `peyto`'s load per worker.
Each row is one run, so a difference between rows includes the difference between their hosts.

| Run | Commit | Fleet | Worker cores | Result |
|---|---|---|---|---|
| 1 | c92d8e4 | Quarter | 10.7 | A loss took 0.61 s. Query p99 16.5 ms, Valkey's 7-12 ms |
| 2 | 9690cdb | Quarter | 10.6 | Rolling restart: 99.949% good, nothing unprotected. A cut during another machine's drain restored the backups in 0.49 s |
| 3 | 742ef0e | 1,000 | about 146 | **Six rollbacks without a fault** in 2.5 minutes. Ended early |
| 4 | a88cf7d | Quarter | 8.4 | Losses of 0.43 and 0.36 s. Three joins and a drain made no query late. A reset of all client connections took 0.59 s |
| 5 | ac737e7 | 200 | 31.1 | Losses of 0.46 s and about 0.4 s, with 6,500 and 4,000 queries not good. Two machines 2.5 s. A restart of all nodes 42 s, which made the run invalid |
| 6 | 312737b | 1,000, 30M parcels | about 73 | No rollback in a preload at 7M scans/s. Then **41 unprotected key groups** after a join, and **no recovery** from the first loss. Not checked against the oracle |
| 7 | 343cd3a | 200 | 29.6 | The manual's `peyto` run, seed 20270109 |
| 8 | 0777f5f | 1,000 | 70.9 | The manual's run of 1,000 workers, seed 44017 |
| 9 | 0777f5f | 48 workers on 8 machines, full load | 15.8 | Rolling restart: **98.1% good, key groups unprotected, and a needless rollback**. Seed 61803 |

## The switch of a handoff

In run 2, every join made 100-330 queries late at its switch, and most drains 30-130. The barrier's upload of over 100 MB started unpaced at that moment, and every client began its TLS handshakes with the
new owners only when its reads had moved. The upload now starts half a second later and is paced, and clients connect while the handoff prepares (`KF.JOINING`). Run 4 has both, and the ahead-of-time
cache, so their gains are not separated. The later upload exposed two older races: an upload's timeout counted from before a long alignment, and `restore --skip-missing-input` overlooked a partition that no durable checkpoint had yet.

Run 7's rolling restart had 1,244 late queries of 8.2M. About 500 were within a second of a switch, 383 of them at one drain. One worker machine lost 3.3 of its 8 cores meanwhile, which is just under the limit for draining it.

## What broke at 1,000 workers

- **Run 3.** Three of 50 machines were saturated, two by stolen CPU time and one by a slow processor; the optimizing compilers of 20 workers took 2-3 cores there. Single workers went silent for over 1.1 s, were
  evicted, rejoined and were evicted again. The first three rollbacks had another cause: a worker replaced a shuffle connection whose handshake took 3 s, although the peer already used it.
  The wrong guess was that small plans and separate heartbeats would suffice. It also took [draining such machines](degraded-machines.md) and [less compilation](aot-cache.md).
- **Run 6.** A join of a starved machine had been failing for over 10 s when another machine was lost. The rule "a job that does not serve loses nothing by an attempt" counted those 10 s, and replaced the recovery from backups
  with one from the store after 0.2 s. Each further join restarted it, and [empty joiners read at a thousandth of the store's rate](restart.md). A join now starts an attempt only if memory is full.
  The unprotected key groups were a joiner's backup connections, which holders closed as silent. The MinIO disks were also filling, by over 2 GB a minute each.
- **Run 8** had neither. It drained seven degraded machines, each after its hypervisor withheld 47-60% of its CPU time, and took each back. Its rebalance, for one worker's memory, fell into the preload.
  A second one under the steady load was [refused by mistake](load-balancing.md#a-filling-worker), which is fixed but has not run on a fleet.

## A degraded machine among eight (run 9, open)

One machine lost 45-56% of its CPU time from the start, recovered, and lost it again four minutes later. Each worker had 115 MB of state.

- 1.7% of the queries were late before the first restart. The machine's drain began about 70 s after the load, behind another machine's drain. 85 key groups were unprotected while it prepared and 296 at its switch; the cause was not traced.
- While the machine was healthy, the restarts of four machines still made several hundred queries late, some of them between the switches.
- The second time, the starved owners could not send their state: three handoffs were cancelled with "it has sent nothing for 3000 ms". Each also carried a healthy machine's join, which therefore failed too. Up to 135 key groups were unprotected in that period.
- A machine that was cut off then was recovered from backups, and the job served after 1.5 s. 18 s later the leader evicted the degraded machine, and that attempt had to restore the durable checkpoint: 10 s without answers.

Two things to try. A starved owner's key groups could go to their backups, which needs no seed from it. And an eviction for slowness should not be chosen while it needs the store and the job still answers.

## Today's bottlenecks

One worker's threads, as ms of CPU time and wake-ups per second, averaged over all machines:

| Thread | 200 workers (run 7) | 1,000 workers (run 8) |
|---|---|---|
| Queries | 49 / 318 | 19 / 70 |
| Exchange, with the sources and keyed tasks | 43 / 93 | 16 / 42 |
| Compilers | 12 | 9 |
| Backups | 9 / 37 | 9 / 34 |
| Control | 7 / 25 | 7 / 23 |
| Liveness | 6 / 22 | 6 / 22 |
| View watchdog | under 1 | 5 / 34 |
| All; target | 134; 100 | 75; 50 |

- `valkey-server` takes 19 ms for the same 300 queries without TLS on a quiet machine, so the query thread has the most headroom.
- With 1,000 workers, barriers and heartbeats cost 22 ms whatever the load. The view watchdog still wakes 34 times a second there, with only 65 queries; that is not diagnosed.
- A recovery of 200 workers is mostly detection. With 1,000, the timeout grows to 490 ms or more, and the attempt started at 0.7-0.8 s.
- Recovery time as defined also needs 10 s with at most 60 late queries each, which one starved load machine can prevent. Run 7 should have replaced that machine.
- Holding queries during a recovery is the likely reason that run 7 had 1,400 late queries per loss and run 5 about 5,000. Other changes lie between them too.

Not run: a fallback and a restart after their latest changes, 20 minutes of `scale`, an hour at full load, a second job, a smaller fleet, and a broker's loss.

## The figures of run 7

One run on 25 machines of 8 cores in three zones, with 8 workers each. The hosts withheld 10 cores from them. The checker found no violation, all 3M parcels equalled the oracle, and no rollback was needless.
The report still marks the run **invalid**, because its second loss has no recovery time.

| Fault | Measured | Target |
|---|---|---|
| A machine cut off, 10 times: **recovery time** | **Median 0.44 s.** Eight took 0.35-0.50 s. The first took 6.5 s, and the second had no 10 good seconds in the 18 s until its replacement | Median 0.4, maximum 0.7: both **missed** |
| The same: all workers serve again | 0.39-0.50 s | |
| The same: queries not good | Median 1,400, maximum 4,000 | 5,000: met |
| A zone with a follower; with the leader, twice | 0.33 s; 0.66 and 0.93 s | 0.7 s: **missed** once |

After the first two losses, bursts of about 100 late queries restarted the count of good seconds. They also occurred before any fault, while a load machine lost up to 2.7 of its 4 cores.
Detection is the largest phase: the attempt starts at 0.28-0.36 s. In the slowest loss of a zone, the election ended at 0.69 s.
In a run of an earlier commit, two machines took 2.5 s (target 3 s), and a restart of every node 42 s (target 20 s: **missed**).

| The 50 s before the first fault | Measured | c92d8e4, other runs | Target |
|---|---|---|---|
| CPU of all workers | 30 cores | 42-62 | 20: **missed** |
| Query p50 / p99 | 2.2 / 31 ms; 14 ms in the earlier run | 3-4.5 / 26-51 ms | 1.25 times Valkey's: **missed** |
| `valkey-server` on the same machines, without TLS or scans, median of the load machines | 1.6 / 11 ms | | |
| Scan to queryable, p50 / p99 | 65 / 124 ms | 74 / 127 ms | p99 80 ms: **missed** |
| Resident memory of a worker with 28 MB of state | 415 MB | 420-470 MB | 270 MB: **missed** |
| Mean durable checkpoint | 0.57 GB | 0.58 GB | 0.65 GB: met |
