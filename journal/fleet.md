# From 10 to 1,000 workers on separate machines

All runs: 400,000 scans/s and 60,000 queries/s from 2,000 clients on 16 load machines, 200 Kafka partitions with one replica,
MinIO, AMD EPYC virtual machines. Their network is tunnelled (2 ms round trip, MTU 60,000), the tunnel takes over a core of each
worker machine, and CPU steal was 1-37% of user plus system time. A "loss" is SIGSTOP of every worker of one machine, 9 s after a
checkpoint starts; the machine's kernel still acknowledges packets. Every run below that was merged matched the oracle on every parcel.

## What stopped the first runs

| Step | Commit | Result |
|---|---|---|
| 48 workers, 6 load machines | `90d1334` | Invalid: the generator fell behind. With 200 partitions and `linger.ms=5`, nearly every other scan opened a batch and woke the sender. With 25 ms and 16 load machines, changed together, it kept its schedule |
| 200 workers | `f86c5e1` | Recovery **8.55 s**. Restore ended at 2.4 s; replay took until 8.7 s. Freshness p99 393 ms |
| `shuffle.buffer-time=30s` | `56f2dd3` | **4.86 s**, freshness p99 168 ms. 180 of 192 workers caught up in 1.1-1.6 s, and the 12 of one grid row in 3.7 s. This commit also added replay from memory, so the gain is not the window's alone |
| `buffer-time` 1 s, rate measured over 2 s; `net.ipv4.tcp_rmem` default of 2 MiB | `01ea8b2` | **2.44, 2.15, 2.15 s** |

The first guess for the slow replay was a hot partition; the partitions were even. The explanation that fits is feedback in the
credit window: it was sized from the rate at which a router moved records while short of credit, over 250 ms, and a smaller
window lowers that rate. The wait for a restore was enough to start it.

The one slow row had no lag at any source and no queued records, so its bytes were inside one TCP connection. The kernel's default
receive buffer holds two packets of this MTU, and the counters showed pruned queues and retransmission timeouts. That is an
inference, not a packet trace. The stall did not recur with the larger buffer.

## Mesh against two hops

One run per row, both with a budget of 500 messages/s per worker.

| Workers, machines | Exchange | Freshness p50 / p99 ms | Query p99 ms | Busiest worker's CPU on a sampled machine | Recovery s |
|---|---|---|---|---|---|
| 200, 25 | two-hop | 99 / 164 | 18.0 | 25-29% | 2.44, 2.15, 2.15 |
| 200, 25 | mesh | 281 / 487 | 16.5 | 27-30% | 2.69, 2.19, 2.25 |
| 50, 10 | two-hop | 81 / 147 | 18.8 | 45% | 3.17 |
| 50, 10 | mesh | 109 / 186 | 16.8 | 36% | 12.9 (serving after 2.93) |
| 10, 10 | mesh | 60 / 106 | 15.9 | 69% | none within 27 s (serving after 2.95) |

With the message rate fixed, the mesh pays in delay and not in CPU: 199 links share the budget, against about 28. Two hops win on
freshness at 50 and 200 workers and are the only choice that meets 200 ms at 200. By the same arithmetic (N against twice 2√N) the
mesh wins below about 16 workers. `auto` switches above 24; the exact crossing point was not measured.

The last two rows miss the recovery target although the job was serving after 3 s. Each later checkpoint delayed up to 1.2% of one
second's queries beyond 100 ms, so no 10 good seconds followed. With 10 machines each uploads 50 MB in one burst, probably
ahead of its replies in the same link queue. Pacing uploads is the obvious fix and was not built.

## 1,000 workers

With `shuffle.message-budget=250`, 8 brokers and 12 MinIO servers, on `f8ef3c7` plus the S3 timeout setting.

| Machines | Parcels | Freshness p99 | Query p99 | Checkpoint | Leader CPU | Recovery |
|---|---|---|---|---|---|---|
| 63 of 8 cores | 30M, 54 GB | 514 ms | 28 ms | 0.30 GB, up to 3.4 s | 0.5 cores, and 0.7 for the tunnel | 4.22 and 5.60 s, for 16 workers each |
| 796 of 1 core, 102 of 2 | 3M | 553 ms | 124 ms | 0.37 GB, 3.6-5.3 s | not sampled | 3.83 s (serving after 2.15), for 1 worker |

- The first row is **invalid**: in the 4 s of steady state that all load processes had in common, 1.9% of the scans were sent late.
  Both recoveries waited for the restore of 0.86 GB of state from MinIO.
- In the second row nearly all late queries outside the recovery came from one load machine. It used 3M parcels because starting
  the machines had used most of the machine time.
- The preload of 960M scans took under two minutes, far faster than the store could follow. Uploads then hit the 5 s read timeout,
  their retries added load, and each later checkpoint was larger: none completed. With `s3.read-timeout-seconds=120` and
  `checkpoint.timeout=10m` they did, at about 0.5 GB/s. `checkpoint-format.md` has the later fix, for this and the next item.
- A retried `CompleteMultipartUpload` returned "no such upload". That aborts the checkpoint, which is safe but
  probably unnecessary.
- With 16 cold JVMs on 8 cores, up to 190 workers missed their heartbeats during the first attempt, were evicted and rejoined.
  `coordinator.md` has the fix, which came after these runs.

## The secured acceptance run

[figures-before-0.2.0](figures-before-0.2.0.md#fleet) has its figures (seed 20270108). What it showed beyond them:

- Freshness p99 was 446 ms over 10 minutes, against 164 ms over 16 s in the earlier run without TLS. The brokers also had 4 cores
  instead of 8, and the workers a smaller young generation. The cause was not isolated.
- With 200 workers, 60 late queries in one second restart the recovery clock. One stall of 129 ms on a load machine turned a
  recovery of 2.7 s into 10.2 s. It is reported as 10.2 s.
- All five recoveries ended with the restore from MinIO (2.2-3.2 s), so a faster store is the next gain. The lease bounds it at 2.1 s.
- The slow worker was not drained within its 25 s. It kept up, so no query suffered.
- During the cold start after the power loss, a worker was removed as slow, which cost a second attempt of 5.6 s.
- Earlier, on `f86c5e1`, rejoining eight workers refused queries for 3.4 s. The warm-up for joining workers came afterwards, and a
  planned move was not timed on the fleet again.

## 200 workers on one machine

`keyflow bench --profile peyto --fault pause-worker` on 32 vCPUs started in 83 s and preloaded in 219 s. A limit of 400 s ended it
67 s after the fault, before it had printed a result, so there is no figure and no comparison with the oracle.

## What breaks first at 10,000 workers (on paper)

1. **Key groups.** 16,384 over 10,000 is one or two each: a 2x imbalance, and a lost worker cannot be spread.
2. **Failure rate.** Every failure pauses the whole job. At one failure per machine-year that is one pause every 53 minutes, and
   any stall of 1.3 s on any worker counts too.
3. **The leader.** 50,000 heartbeats/s on one thread is 3 to 5 cores of work by the figures above. They need aggregation.
4. **The store.** 10,000 objects per checkpoint are 1,000 PUTs/s on average, in one burst and under one prefix. Here 1,000 objects
   of 19 KB already took 2.6 s.
5. **Freshness.** About 200 links at 250 messages/s are 0.8 s per hop, beyond the 1 s that defines a good answer.
6. **Clients.** One connection per worker nears the limit on open files.
