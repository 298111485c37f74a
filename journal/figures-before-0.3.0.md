# Figures of 0.1.0 to 0.2.1

These stood in the manual until 0.3.0. They are for `dense` and version 0.2.0 unless they name another. The two builds of 0.1.0 are 4909ef5, without backups, and c92d8e4, with them. Cells give the median and the range.

## The cost of 0.2.1

Three alternating runs of 0.2.0 and of commit e8143aa7 on 32 otherwise idle AMD EPYC cores, with `keyflow bench --profile dense --parcels 500000 --seed 7`.
The first two rows add `--drain --backlog 45000000`, and the others `--duration 20s`. With that smaller state, the figures are not comparable with the rest of this page.

| | 0.2.0 | 0.2.1 |
|---|---|---|
| Maximum scans/s | 3.40M (2.84-3.65) | 3.02M (2.86-3.23) |
| Scans per CPU-second | 451k (374-485) | 398k (376-423) |
| Query p50, ms | 0.259 (0.249-0.263) | 0.269 (0.255-0.279) |
| Query p99, ms | 2.14 (1.94-2.29) | 2.24 (2.24-2.64) |
| Scan to queryable, p99, ms | 25.9 (25.6-26.2) | 26.5 (25.5-28.3) |
| Cores of all workers | 4.12 (4.12-4.14) | 4.36 (4.18-4.49) |
| Resident memory, GB | 5.74 (5.70-5.91) | 5.78 (5.59-5.80) |

At the steady rate the workers use 6% more CPU, and the ranges of all other rows overlap. The median maximum rate is 11% lower, but varies so much that **this cost is neither confirmed nor excluded**.
[The journal](cost-of-0.2.1.md) lists each run, and series with earlier commits of 0.2.1.

## Other faults

The other faults are from [an earlier series](machine-loss-benchmark.md#the-runs-on-dense), on **a commit before c92d8e4**, and were not repeated on `dense`.

| Fault, each run | Recovery time, s | Queries not good | Target |
|---|---|---|---|
| SIGKILL of a worker that is alone on its machine | 0.37, 0.36 | 14,800, 12,600 | 0.4 s: met |
| A lasting pause (SIGSTOP) of a worker | 1.34 | 25,000 | 1.3 s: **missed** |
| A worker paused for 0.9 s | 0.97, no rollback | 11,000 | No rollback: met |
| The leader's machine | 0, no rollback | 0 | No rollback or refusal: met |
| A worker's machine and the leader's | 0.65 | 12,400 | 1 s: met |

## Maximum rate

A backlog of 60M scans, with queries and checkpoints running; three runs of each column, all valid. The last two columns are an [earlier series](machine-loss-benchmark.md#the-maximum-rate) on another guest,
so they compare only with each other. There, **backups cost about a quarter of the rate**. Single runs vary widely.

| | 0.2.0 | Before c92d8e4 | The same with `checkpoint.backups=false` | Target |
|---|---|---|---|---|
| Scans/s, millions | **2.68** (2.44-2.86) | 2.74 (2.56-3.36) | 3.68 (3.16-3.87) | |
| Scans per CPU-second, thousands | **350** (315-372) | 353 (328-440) | 484 (417-511) | 525 with backups and 600 without: both **missed** |
| Resident memory, GB | 21.8 (21.0-22.5) | 23.4 (23.1-23.5) | 11.3 (11.3-11.9) | |
| Query p99, ms | 27 (27-30) | 31 (29-34) | 24 (23-26) | |

The targets are 3.5 and 4 times Flink's rate below, which was measured on machine A.

## Keyflow and its peers

This section is for **version 0.1.0 (4909ef5), without backups**, and its targets are that version's. [The journal](roofline-measurements.md) lists each run.
Three runs of each column, alternating, on one machine. Every run matched its oracle: all parcels for Keyflow and
[`baseline`](baseline.md), and about 50,000 for a peer.

| | Keyflow | `baseline` | Flink, heap state | Kafka Streams | Jet | Roofline | Target |
|---|---|---|---|---|---|---|---|
| Parcels | 3M | 3M | 3M | 1M | 1M | | |
| Maximum scans/s, millions | **4.26** (4.07-4.35) | 2.81 (2.51-2.89) | 1.19 (0.97-1.44) | 0.40 (0.40-0.50) | 0.45 (0.44-0.48) | 5.3 | 3 times the best peer: met (3.6) |
| Scans per CPU-second, thousands | **539** (518-571) | 355 (318-365) | 149 (121-180) | 51 (51-64) | 57 (56-61) | 660 | 3 times the best peer: met (3.6) |
| Steady load for the rows below, scans/s | 400,000 | 400,000 | 400,000 | 200,000 | 200,000 | | |
| Query p99, ms | **1.49** (1.46-1.56) | 2.69 (2.67-2.96) | 1,060 (565-1,237) | 11.1 (10.5-16.5) | 28 (24-32) | | 2: met. 8 times below any peer: **missed** (7.5) |
| Query p99.9, ms | 3.6 (3.4-3.6) | 6.8 (6.8-7.3) | 1,147 (668-1,252) | 27 (22-34) | 107 (45-109) | | 10: met |
| Scan to queryable p99, ms | 24 (23-24) | 62 (51-67) | 208 (187-407) | 337 (206-536) | 1,611 (1,383-1,814) | | 50: met |
| Mean checkpoint, GB | 0.51 | 0.48 | 6.49 | | 2.0, in memory | | 0.65: met |
| Longest checkpoint of a run, s | 0.69 (0.67-0.70) | 0.87 (0.84-0.94) | 4.6 (3.6-5.2) | | 1.8 (1.7-2.1) | | 1: met |
| Resident memory, GB | 8.86 (8.85-8.90) | 16.8 (16.8-17.1) | 41.6 (41.5-41.8) | 10.0 | 37.1 | 5.5, the state | 9.06: met |

- Flink varies most. Against its best run, Keyflow's median rate is 2.96 times as high.
- The roofline is a sum of single-threaded prototypes, without the shuffle or queries. [The profile](throughput.md) shows what remains.
- At the maximum rate, query p99 was 17 ms, 18 ms and **over 1 s**. A stall of the coordinators' disk [reproduces the last](dense-with-backups.md#a-query-p99-of-1-s-at-the-maximum-rate), because only the leader
  granted leases in that version. With 0.2.0, the same test has a p99 of 3.6 ms.
- Only one checkpoint completed during each of Keyflow's drains of 21 s. It took up to 3.5 s, and resident memory was 12.2-13.7 GB.
- Resident memory is read about a minute after the state is loaded.

After SIGKILL, Flink needed 55 s (one checked parcel was then incorrect), 58 and 92 s until answers succeeded and were fresh. Kafka Streams with a standby, 1M parcels and 150,000 scans/s needed
11.6 s, and twice did not recover within 45 s. Two benchmarks shared one disk in that series, so the times are approximate. Their definition is also looser:
for 3 s, 99% of queries succeed within 1 s and 32 probe parcels are fresh. Keyflow's requires 99.9% to be fresh and answered within 100 ms, for 10 s.

### How the runs differ

- The peers' job does less work: it keeps fixed-width fields and answers in binary. Their maximum rate is measured
  without queries, and Keyflow's with 60,000 queries/s.
- Their input comes from [their own generator](../benchmarks/peers/README.md), with the same key distribution.
- **Part of Keyflow's latency advantage is its generator's.** Its query threads have a short scheduler time slice, which alone lowers p99 by
  about 20%. The generators of the peers and of `baseline` do not.
- The peers' heaps are fixed and pre-touched, so their resident memory mostly reflects that setting.

## Moves

These ran on the fleet, one run each. None had a violation, and all parcels equalled the oracle. The first two had no rollback and no unprotected key group.

| [Measure](../docs/benchmarking.md) | Duration | Good queries | Longest wait | Target |
|---|---|---|---|---|
| Rolling restart of 48 of `peyto`'s 200 workers, a machine at a time | 137 s | 99.985% | 280 ms | 99.99% good: **missed** |
| 1,000 workers: a machine's restart, a worker's restart, and 7 degraded machines drained and returned | 625 s | 99.92% | 1 s, the deadline | 99.99% good: **missed** |
| Rolling restart of 48 workers on 8 machines under the same load, stopped at the seventh machine | 303 s | 98.1% | 780 ms | 99.99% good: **missed** |

All include queries that were late for other reasons: before any fault, the first cluster had 99.87% good ones and the third 98.3%.
In the third, one machine lost half of its CPU time in two periods. Up to 296 key groups were unprotected around its first drain. Its second drain failed repeatedly, and after another machine's loss
it ended in a recovery from the store, with 10 s of refusals.
Doubling the workers of `dense` under a backlog was last measured [before c92d8e4](figures-before-0.2.0.md#moves), with a longest wait of 91 ms.

## Read interfaces

Version 0.1.0 (4909ef5), without backups or witnesses. One query thread and `valkey-server`, which stores the same answers, take turns on one core of machine B.

| View | Interface | Peak, thousand keys/s, 30,000 parcels | 300,000 parcels | p50 / p99 at 20,000 keys/s, 300,000 parcels, µs |
|---|---|---|---|---|
| `location` | Valkey | 75 (71-76) | 86 (75-109) | 50 / 185 |
| `location` | RESP | 77 (73-89) | 81 (68-124) | 67 / 153 |
| `location` | Valkey, pipeline of 16 | 571 (564-581) | 625 (426-814) | 137 / 333 |
| `location` | RESP, pipeline of 16 | 581 (304-767) | 656 (513-690) | 141 / 277 |
| `location` | HTTP | 70 (60-107) | 74 (70-93) | 66 / 182 |
| `location` | Java `get` | 233 (221-313) | 255 (238-267) | 153 / 403 |
| `location` | Java `getAll` of 100 | 756 (533-891) | 525 (450-583) | 1,079 / 1,919 |
| `history` | Valkey | 79 (58-98) | 74 (66-75) | 70 / 181 |
| `history` | RESP | 57 (50-80) | 53 (42-66) | 69 / 767 |
| `history` | Valkey, pipeline of 16 | 200 (140-321) | 190 (165-241) | 169 / 333 |
| `history` | RESP, pipeline of 16 | 100 (60-121) | 72 (70-85) | 299 / 1,567 |
| `history` | HTTP | 42 (28-67) | 42 (37-56) | 88 / 1,359 |
| `history` | Java `get` | 77 (57-102) | 68 (65-93) | 168 / 683 |
| `history` | Java `getAll` of 100 | 87 (80-111) | 83 (74-86) | 4,255 / 7,967 |

The target is Valkey's rate. `location` equals it within the noise (0.94-1.05). `history` **misses** it (0.72, and 0.4-0.5 in a pipeline), because each
query decodes and renders 32 scans. Concurrent Java `get` calls share a connection, so they are pipelined.

## The cost of a witness

In 0.2.0, a RESP or HTTP query waits for a [witness](../docs/leases.md#witnesses), which **doubles its latency** here. The Java client is its own witness.
One client sends 2,000 queries/s, one at a time, so no two share a request to the witness. Everything runs on loopback without TLS; a real network adds its round trip between workers.
Values are µs per query, from three alternating runs. They are **noisy**: the machine's 32 cores had a load average of 25 to 41 from other work.

| Interface | p50, 0.2.0 | p50, c92d8e4 | Query thread's CPU, 0.2.0 | The same, c92d8e4 | Witness's CPU |
|---|---|---|---|---|---|
| `valkey-server`, in the same runs | 104 (99-107) | 98 (43-111) | 55 (54-56) | 52 (32-58) | |
| RESP | 236 (200-238) | 122 (81-132) | 121 (100-127) | 73 (73-86) | 49 (39-50) |
| HTTP | 236 (212-248) | 121 (61-124) | 135 (118-138) | 80 (57-83) | 51 (42-53) |
| Java `get` | 176 (166-223) | 212 (185-234) | 51 (50-72) | 72 (66-75) | 0 |

A machine that no hypervisor pauses can avoid the cost with `lease.trust-local-clock: true`. The command is `benchmarks/witness/run DISTRIBUTION_DIRECTORY`, and [the journal](lease-witness.md) has the alternatives.

## Bulk reads and subscriptions

Version 0.2.0 at commit `8aa6bd1`, on an otherwise idle KVM guest with 32 AMD EPYC vCPUs (family 25), over loopback and without TLS. A worker beside its coordinators asks no [witness](../docs/leases.md#witnesses); elsewhere, each batch of pushes waits for one round trip more.

| `dense`, 20 s | 100,000 subscriptions, three runs | None, one run |
|---|---|---|
| Scan to push, p50; **p99** (target: 50 ms); maximum | 13.1-13.5; **26.0-27.4**; 62-67 ms | |
| Scan to queryable, p99 | 26.1-27.6 ms | 27.3 ms |
| Query p99; p99.9 | 3.1-3.8; 9.9-12.1 ms | 2.7; 8.0 ms |
| CPU of the workers | 4.7-5.0 cores | 4.6 cores |

Every thirtieth parcel has a subscription, the busiest included, through 16 Java clients. The next table has the CPU time of the serving threads in µs per key or item, as the median and range of three
alternating runs beside `valkey-server` 9.1 with the same data. One client sends one batch at a time and checks every reply.

| Read | Keyflow, 30,000 | Valkey | Keyflow, 300,000 | Valkey | Valkey's command |
|---|---|---|---|---|---|
| `MGET` of 100 | 2.04 (1.83-2.10) | 1.32 (1.22-1.47) | 2.22 (1.69-2.30) | 1.75 (1.32-1.84) | The same |
| `EXISTS` of 100 | 1.69 (1.64-1.79) | 0.84 (0.59-0.86) | 1.85 (1.72-2.04) | 1.11 (0.93-1.21) | The same |
| `SSUBSCRIBE`, with the first value | 5.92 (5.37-6.03) | 3.43 (2.95-3.95) | 6.67 (6.30-6.91) | 4.44 (3.94-5.00) | `SSUBSCRIBE` and `MGET` |
| A push | 3.05 (2.87-3.55) | 3.38 (3.05-3.66) | 4.08 (3.52-4.57) | 4.22 (4.11-4.81) | `SPUBLISH` |
| Pages of 500 list elements | 0.51 (0.45-0.53) | 0.32 (0.31-0.32) | 0.47 (0.40-0.53) | 0.31 (0.29-0.34) | `LRANGE` |

The reads **cost 1.3 to 2.0 times** as much as Valkey's, which returns stored bytes where Keyflow runs a view, also for `EXISTS`. Valkey's push includes receiving the value; Keyflow's excludes the task that applies the scan.

```sh
taskset -c 0-23 bin/keyflow bench --profile dense --duration 20s --dir /dev/shm/run --subscriptions 100000
taskset -c 0-15 benchmarks/time_bulk_reads.py
```

## Other jobs and uneven traffic

[The scenarios](../docs/benchmarking.md), three runs of version 0.1.0 (4909ef5), without backups, on machine B. Every key matched the oracle. One run of `burst` is
omitted, because its generator was late.

| Scenario | Maximum events/s, millions | Per CPU-second, thousands | Query p99, ms | p99.9, ms | Event to queryable p99, ms | State / resident MB |
|---|---|---|---|---|---|---|
| `counters` | 4.9 (4.6-5.2) | 642 | 3.1 (3.0-5.7) | 5 (5-11) | 41 | 80 / 1,552 |
| `counters-10x` | 6.6 (6.2-6.7) | 888 | 1.4 (1.2-1.8) | 4 (2-4) | 32 | 774 / 2,555 |
| `maps` | 3.4 (3.3-3.9) | 455 | 2.1 (1.8-2.5) | 4 (4-5) | 32 | 104 / 1,947 |
| `maps-10x` | 3.7 (3.6-3.9) | 491 | 2.0 (1.9-2.1) | 4 (4-6) | 37 | 1,036 / 3,546 |
| `timers` | 2.4 (2.4-2.4) | 313 | 3.2 (2.2-3.2) | 14 (8-24) | 67 | 190 / 2,187 |
| `timers-10x` | 2.6 (2.5-2.6) | 333 | 4.5 (2.8-13.0) | 45 (19-45) | 116 | 1,890 / 4,921 |
| `hot-key` | 6.0 (5.9-6.2) | 807 | 2.7 (1.4-4.8) | 5 (3-8) | 34 | 80 / 1,561 |
| `hot-query-key` | 6.5 (6.5-6.8) | 896 | 3.5 (1.7-4.3) | 6 (4-8) | 35 | 80 / 1,537 |
| `hot-partition` | 6.2 (6.2-6.9) | 878 | 2.0 (1.8-3.2) | 4 (4-6) | 36 | 80 / 1,529 |
| `idle-partitions` | 6.6 (6.0-6.8) | 898 | 1.9 (1.1-2.0) | 4 (2-4) | 23 | 80 / 1,572 |
| `burst` | 7.8 (7.6-8.0) | 1,047 | 3.3 (2.9-3.8) | 6 (5-7) | 40 | 80 / 1,588 |
| `counters-again` | 7.6 (7.2-8.3) | 1,014 | 2.1 (1.7-2.4) | 5 (4-7) | 32 | 80 / 1,590 |
| `new-keys` | 4.5 (4.4-4.9) | 582 | 2.5 (2.3-2.6) | 5 (4-6) | 59 | 647 / 2,428 |
| `cold-keys` | 7.9 (7.7-8.4) | 1,076 | 1.5 (1.3-1.5) | 3 (3-4) | 34 | 774 / 2,337 |
| `two-partitions` | 3.9 (3.4-3.9) | 527 | 2.1 (2.0-2.4) | 4 (4-6) | 20 | 80 / 1,567 |
| `churn` |  |  | 18.7 (12.8-21.5) | 56 (34-65) | 95 | 328 / 1,888 |

- `counters`, `maps`, `timers`, `two-partitions` and `churn` start on a new cluster, whose code is still being compiled.
- Uneven keys and partitions cost nothing that is visible beside that warm-up. Two partitions for four workers cost 22%, and new keys about 40%.
- Five minutes of `churn` (124M keys, one run) had a query p99 of 3.5 ms and a p99.9 of 19 ms, with 1,926 MB resident for 330 MB of state.
  After the state shrank to 39 MB, 1,279 MB remained.
- Small states **miss** the memory target: a worker's JVM takes about 300 MB, and its undo log and replay buffer follow the event rate.

An idle worker uses 1.4-1.9% of a core after 7 minutes (target: 2%). Before that it uses 2-6%, while its code is compiled.
`keyflow produce` sends 1M scans in 5.1 to 6.5 s, or 6.9 to 7.8 s with `--key`, on four cores that it shares with the broker and a running job.

## Record formats and job styles

Nanoseconds for one record, as the median and range of five JMH forks (ten for `ParcelTrackingJob`), each on two cores of a 32-core AMD EPYC virtual machine beside up to seven others.
A scan has seven fields, and every record has a registry's prefix. `FormatBenchmark` in `keyflow-microbench` measures the formats:

| Format | Read 1 scan | Read 10 | Write 1 scan | Write 10 |
|---|---|---|---|---|
| JSON | 165 (153-200) | 1,504 (1,374-1,746) | 166 (150-206) | 3,136 (3,024-3,234) |
| Avro, the job's records | 446 (388-484) | 3,790 (3,690-3,825) | 1,690 (1,594-1,978) | 13,159 (11,879-15,041) |
| Avro, generic records | 288 (259-318) | 1,576 (1,386-1,635) | 301 (265-385) | 1,951 (1,873-2,362) |
| Protocol Buffers | 326 (310-372) | 2,102 (1,984-2,188) | 130 (129-141) | 963 (944-1,013) |

Avro is bound to the job's records by way of JSON, which costs about 0.3 µs more for each scan read than JSON input does. Its two read figures are of 0.3.0, from four forks on a busy machine.
`KeyedOperatorBenchmark.applyEvent` measures the keyed stage alone, with full histories. A whole scan costs about 2,500 ns on `dense`.

| Job | 15,000 parcels | 150,000 parcels |
|---|---|---|
| `ParcelTrackingJob` | 292 (272-344) | 300 (282-351) |
| The same without `withoutDecoding()` | 355 (349-393) | 372 (352-447) |
| `SimpleParcelTrackingJob` | 581 (558-603) | 556 (522-575) |

In three [small drains](cost-per-scan.md#jobs-as-first-written) of a whole cluster, `SimpleParcelTrackingJob` reached 90-93% of the tuned job's scans per CPU-second, with 27% more state.

## Hardware and commands

All three machines are KVM guests with 32 AMD EPYC vCPUs, 125 GiB, one virtio disk and Temurin 25. On A and B, Kafka, the coordinators and the generator
had 8 cores beside the workers' 8. All traffic was on loopback, and checkpoints went to the local disk.

**Machine A** (CPU family 25) ran nothing else. The comparison with the peers is commit `6b98f0d`.

```sh
benchmarks/peers/compare.py runs/all --baseline-checkout ../baseline \
  --configurations streams baseline-drain baseline-loss keyflow-loss keyflow-drain flink jet
```

**Machine B** (family 26) is slower and less steady: its maximum rate is 3.3-4.0M scans/s. Fault tests ran on its other cores during the
interfaces and scenarios, which are commit `6b98f0d`.

```sh
taskset -c 16-31 benchmarks/time_queries.py
taskset -c 16-31 benchmarks/scenarios
benchmarks/measure-idle-worker 20
```

**Machine C** was a new guest for each series, and ran nothing else. Kafka, the coordinators and the generator had 16 cores, and all files were on tmpfs. The figures of 0.2.0 are commit `0777f5f`, and it and c92d8e4 each ran with
their own generator and client. The other faults and the rolling restart are `1d2604c`; the earlier maximum rate and the doubling are `9e19fc3`.

```sh
bin/keyflow train
taskset -c 0-23 bin/keyflow bench --profile dense --duration 20s --dir /dev/shm/losses --fault lose-machine
taskset -c 0-23 bin/keyflow bench --profile dense --drain --backlog 60000000 --dir /dev/shm/drain   # and with --set checkpoint.backups=false
taskset -c 0-23 bin/keyflow bench --profile dense --duration 20s --dir /dev/shm/faults \
  --fault lose-machine,kill-worker,short-pause,lose-leader,pause-worker,lose-machine-and-leader,lose-two-machines
```

## 1,000 workers

One valid run on 50 machines of 8 cores, with **3M parcels** instead of `scale`'s 30M. The hosts withheld 35 cores. The full profile has no valid run.

| Measure | Measured | c92d8e4, another run | Target |
|---|---|---|---|
| Rollbacks in 625 s of full load with 18 handoffs, and in the cold start before | None | 3 in 6 minutes | None in 20 minutes, which were not run |
| Recovery time of three machine losses | 1.45, 0.92 and 1.10 s | Serving after 1.5 s | 0.8 s: **missed**. The attempt starts at 0.7-0.8 s |
| Their queries that were not good | 31,400, 7,300 and 9,300 | | |
| CPU of all workers | 71 cores | 140-165 | 50: **missed** |
| Query p50 / p99 | 2.8 / 24 ms | p99 26-61 ms | |
| Scan to queryable, p99 | 283 ms | | |
| Replicated checkpoint, median | 0.15 s | 0.33 s | |

