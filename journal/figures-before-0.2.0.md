# Moves and fleet figures before 0.2.0

These were the manual's sections until 0.2.0 replaced them. "0.1.0" means commit 4909ef5, and the targets are those of the time.

## Moves

No run had a rollback or a violation, and all parcels equalled the oracle. The longest wait includes retries.

| [Measure](../docs/benchmarking.md) | Duration | Good queries | Longest wait | Target |
|---|---|---|---|---|
| Rolling restart, `dense` with backups, 1 run | 72 s | All 4.3M | 65 ms | 99.99% good: met |
| Rolling restart, `dense`, 3 runs | 60-65 s | All 11.2M | 35, 56 and 84 ms | 99.99% good: met |
| Rolling restart, 48 workers with TLS and backups, 1 run | 1,154 s | 99.83% of 69.2M | 622 ms | 99.99% good: **missed** |
| Rolling restart, 48 workers with TLS, 1 run | 928 s | 99.9933% of 56.1M | 373 ms | 99.99% good: met |
| Doubling the workers under a backlog, with backups, 1 run | | All 747,000, freshness aside | 91 ms | 100 ms: met |
| Doubling the workers under a backlog, 6 runs | | All but 2, freshness aside | 45, 72, 84, 93, 97 and 121 ms | 100 ms: met in five runs, **missed** in one |

- Only rows that say so had backups, which are the default; those of `dense` ran on machine C. The other `dense` row is commit `a1e9e82` on 16 of 32 AMD EPYC vCPUs, with all files on tmpfs. One earlier run on disk also had only good queries. Another, which shared its disk with a second benchmark,
  had a wait of 1.3 s, and its leader stepped down because of slow Raft writes.
- The 48 workers ran Peyto's full load, six on each of 8 machines of 8 cores, and were restarted one at a time. One partition carried a tenth of the scans.
  The run without backups is commit `d88d0b7`, with 8 load machines and 4 cores for MinIO; the rest is as [below](#fleet). No answer was stale.
- The run with backups is commit `295b8d0`, with 10 load machines and 6 brokers; no machine was selected. 78 answers were stale, and the others that were not good were late.
  In the 15 s before the first restart, 0.36% of the queries were already not good, and the hypervisor took 4.6 cores from the workers' machines. The shares of backups and of the machines in the miss are not separated.
- The six doublings are commit `571dd57`. Each doubling is half of `dense`: 2 workers on 4 cores become 4 on 8, with 1.5M parcels and 30,000 queries/s. In those six, two clusters ran at once, on 16 EPYC vCPUs each. Key groups had no
  answering owner for up to 40 ms. The rest of the wait is in the new workers, whose tasks [pause](../docs/architecture.md#the-five-paths) for their query threads. Such pauses cost about 2% of the maximum rate.

Against version 0.1.0 on the other 16 cores, steady `dense` is unchanged within the noise of three runs: query p99 1.77 against 1.66 ms, scan to queryable p99 24.7 against 24.6 ms, and
113,000 scans per CPU-second for both. At the maximum rate, six pairs of runs differed by -9% to +18% in scans per CPU-second; four were lower. They precede backups and the tasks' pauses. [The journal](handoff-speed.md) has each run.

```sh
taskset -c 0-15 bin/keyflow bench --profile dense --duration 20s --fault rolling-restart --dir /dev/shm/rolling
taskset -c 0-15 bin/keyflow bench --profile dense --drain --backlog 100000000 --fault double-workers \
  --workers 2 --worker-cores 4 --parcels 1500000 --query-rate 30000 --dir /dev/shm/doubling
```

## Fleet

AMD EPYC virtual machines on a tunnelled network: 2 ms round trip at best, MTU 60,000, and about one core of each worker machine spent
on the tunnel. A real network is faster, and processors differ by up to 2x between machines. Kafka had 200 partitions with one replica.
2,000 client instances, each with its own location table, ran on 16 machines and shared each machine's connections. The default of
`net.ipv4.tcp_rmem` was 2 MiB. [benchmarks/fleet](../benchmarks/fleet/README.md) has the commands.

### `peyto`

One run on commit `bf943e6`, with TLS and tokens: 25 machines of 8 cores with 8 workers each, 3 coordinators and 6 brokers of 4 cores,
and one MinIO server of 8. One partition carried a tenth of the scans. The checker found no violation, and all 3M parcels equalled the oracle.
The machines share hosts, so **the 25 with the least stolen CPU time were selected from 29**, and 16 load machines from 20. An
[earlier version on unselected machines](fleet-recovery.md) served again after 1.1-1.2 s, and had too many late queries even without a fault.

| Fault | Recovery time | Queries not good | Target |
|---|---|---|---|
| **A machine cut off the network, 10 times** | **Median 0.50 s, maximum 0.65 s** | Median 8,700, maximum 18,500 | 0.6 s and 1.2 s: met. 15,000: **missed** in the cluster's first loss |
| SIGKILL of a worker | 0.29 s | 4,800 | 0.3 s: met |
| A worker paused for 0.9 s | 0.71 s, no rollback | 300 | No rollback: met |
| A lasting pause of a worker | 1.26 s | 5,900 | 1.3 s: met |
| A machine and the leader | 1.21 s | 7,900 | 1.5 s: met |
| Two machines, restored from the store | 2.66 s | 134,000 | 5 s: met |

Each machine was replaced before the next loss, except that two losses met 193 workers. The other faults ran once each, in this order, on 192 to 182 workers.
After a machine's loss the new attempt starts at 0.25-0.32 s, the slowest worker has its state at 0.42-0.59 s, and all serve at 0.48-0.64 s. The median worker restores in about
35 ms; the slowest waits for a core. No client asked a coordinator for the table, except five times when two machines were lost. That fault took two attempts, and the report counts the second as the run's only needless rollback.
When a replacement machine's workers joined, 800-3,100 queries were late. Version 0.1.0 needed 7.9 and 9.9 s for a machine's loss, with 400,000-520,000 queries that were not good.

| The first 81 s, without faults | Measured | Version 0.1.0 | Target |
|---|---|---|---|
| Query p50 / p99 / p99.9 | 3.3 / 13.2 / 21 ms | 3.4 / 14.5 / 26 ms | Relative to Valkey, which was not run |
| Scan to queryable, p50 / p99 | 74 / 127 ms | 103 / 446 ms | p99 80 ms: **missed** |
| CPU of all workers | 46 cores | 48-65 | 20: **missed** |
| Resident memory of a worker with 28 MB of state | 420 MB | 355 MB | 270 MB: **missed** |
| Durable checkpoint, mean size and longest duration | 0.58 GB; 3.8 s, paced | 0.48 GB; 5.3 s | 0.65 GB: met |
| Replicated checkpoint, median and longest duration | 67 ms; 193 ms | | |

The figures for 0.1.0 are from other runs, with 4 brokers and small Kafka segments. With that version, a reset of all 8,700 client connections took 3.5 s to recover from, and a
power loss on all nodes 55 s; neither was repeated.

### 1,000 workers

Version 0.1.0, one run each, without TLS, with 8 brokers, 12 MinIO servers, `shuffle.message-budget=250` and longer S3 timeouts. Both matched the oracle.

| Worker machines | Parcels | Query p99 | Scan to queryable, p99 | Checkpoint | Recovery time (target 5 s) |
|---|---|---|---|---|---|
| 63 of 8 cores | 30M | 28 ms | 514 ms | 0.30 GB, up to 3.4 s | 4.2 and 5.6 s. **Invalid**: the generator sent 1.9% of the scans late before the faults |
| 898 of 1 or 2 cores | **3M** | 124 ms | 553 ms | 0.37 GB, 3.6-5.3 s | 3.8 s |

So the full `scale` profile has no valid run.
