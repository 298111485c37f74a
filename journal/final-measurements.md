# Final measurements on one machine

The raw figures behind [docs/performance.md](../docs/performance.md). No run is omitted.

## Series A: Keyflow and the peers

Commit `35b5f68`, on an otherwise idle KVM guest: 32 AMD EPYC vCPUs (family 25), 125 GiB, one virtio disk,
Temurin 25. `benchmarks/peers/compare.py` ran three rounds on **two sets of 16 cores at the same time**:
`keyflow-drain` and `flink` alternately on cores 0-15, and `streams`, `streams-standby` and `jet` on cores
16-31, in their own network namespace. The sets shared the disk, the L3 cache and the memory bandwidth.

| Keyflow `--drain`, seed | Valid | Scans/s | Per CPU-second | Query p50 / p99 / p99.9 at saturation, ms | Checkpoint mean MB, longest ms | Resident GB |
|---|---|---|---|---|---|---|
| 678353844 | yes | 2,173,819 | 278,730 | 1.06 / 37 / 57 | 775, 6,111 | 14.1 |
| 627003063 | yes | 2,730,152 | 348,589 | 0.99 / 33 / 55 | 944, 4,272 | 14.0 |
| 169835247 | yes | 2,587,188 | 330,336 | 0.91 / 32 / 48 | 885, 3,885 | 14.2 |

The peers drain without queries. The columns from "Load" on cover 30 s with 60,000 queries/s.

| Peer, round | Drain scans/s | Per CPU-second | Load, scans/s | Busy cores | Query p50 / p99 / p99.9, ms | Queries over 1 s | Freshness p99, ms | Checkpoints: GB; seconds | Resident GB |
|---|---|---|---|---|---|---|---|---|---|
| `flink` 1 | 1,168,328 | 147,951 | 400k | 7.68 | 347 / 1,101 / 1,146 | 64,423 | 583 | 6.49; 22.7, 4.9, 6.8, 9.9 | 41.7 |
| `flink` 2 | 1,483,100 | 186,173 | 400k | 7.45 | 2.9 / 854 / 899 | 0 | 408 | 6.49; 16.7, 5.4, 3.9 | 41.5 |
| `flink` 3 | 1,299,673 | 163,122 | 400k | 7.76 | 412 / 1,199 / 1,241 | 244,304 | 751 | 6.49; 5.9, 7.5, 4.7, 10.6 | 41.5 |
| `streams` 1 | 346,551 | 44,489 | 200k | 6.39 | 0.56 / 14.4 / 31.2 | 0 | 331 | | 10.0 |
| `streams` 2 | 403,337 | 51,745 | 200k | 6.13 | 0.36 / 11.3 / 25.0 | 0 | 196 | | 10.1 |
| `streams` 3 | 399,314 | 51,173 | 200k | 6.24 | 0.39 / 13.0 / 33.8 | 0 | 348 | | 10.0 |
| `streams-standby` 1 | 263,163 | 34,101 | 150k | 7.89 | 1.89 / 52.3 / 90.1 | 0 | 765 | | 10.5 |
| `streams-standby` 2 | 190,503 | 28,330 | 150k | 6.94 | 0.79 / 53.0 / 87.3 | 0 | 2,251 | | 10.5 |
| `streams-standby` 3 | 160,703 | 26,764 | 150k | 6.72 | 0.62 / 28.2 / 58.5 | 0 | 355 | | 10.4 |
| `jet` 1 | 470,442 | 59,814 | 200k | 7.78 | 1.68 / 22.8 / 69.8 | 0 | 1,271 | 1.81-1.91; 1.3, 1.7, 1.3 | 37.2 |
| `jet` 2 | 432,600 | 54,876 | 200k | 7.79 | 1.73 / 24.8 / 44.9 | 0 | 1,178 | 1.69-1.94; 1.5, 1.4, 1.4 | 37.1 |
| `jet` 3 | invalid | | | | | | | | |

| After SIGKILL | Queries succeed, s | Answers fresh, s | Job restarts | Backward reads | Incorrect parcels |
|---|---|---|---|---|---|
| `flink` 1 | 57.1 | 58.1 | 1 | 89,836 | 0 of 49,867 |
| `flink` 2 | 55.3 | 52.1 | 1 | 58,557 | **1** of 49,867 |
| `flink` 3 | 67.2 | 91.7 | 2 | 138,912 | 0 of 49,867 |
| `streams-standby` 1 | 4.9 | 11.6 | | 60 | 0 of 49,600 |
| `streams-standby` 2 | 5.1 | not within the 45 s timeout | | 75 | not checked: the run exceeded its 220 s timeout |
| `streams-standby` 3 | 3.8 | not within the 45 s timeout | | 25 | 0 of 49,600 |

All runs of `streams`, and `jet` 1 and 2, matched on all 49,600 checked parcels. `jet` 3 exceeded its 200 s
timeout through no fault of Jet: the broker accepted the backlog at 129,000 scans/s, with 6,073 send errors.
