# Final measurements on one machine

The raw figures of version 0.1.0. No run is omitted. [roofline-measurements.md](roofline-measurements.md) has later ones.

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

Using both sets of cores was the only way to fit three rounds of every peer into the time available, and it had a
cost. Flink's checkpoints took up to 22.7 s, against 3.3-4.3 s in an earlier single run, and Keyflow's rate varied
by 25%. The shared disk is the suspected cause of these, of the broker stall in `jet` 3 and of the two slow
recoveries of `streams-standby` (22.5 s in an earlier single run). That was not confirmed. Those earlier runs, on
another host, gave drain rates of 1.19M for Flink, 376,000 for Kafka Streams and 320,000 for Jet, so the peers'
medians here are not lower. No further tuning of the peers was tried.

## Series B: the final code and the baseline

Commit `ef74c88` ("final") and `baseline` (`4808af8`), in the order below, on a fresh guest of the same type.
One cluster ran at a time, on cores 0-15. Each commit ran its own `keyflow bench`. All nine runs were valid, with
no violation and 3,000,000 parcels equal to the oracle.

The steady state is the 29-33 s before the first fault, with three checkpoints. Every query in it was good.
The state was 5.42-5.43 GB.

| Run | Seed | Busy cores | Query p50 / p99 / p99.9, ms | Freshness p50 / p99, ms | Checkpoint mean MB, longest ms | Resident GB |
|---|---|---|---|---|---|---|
| baseline 1 | 110206644 | 3.87 | 0.254 / 2.367 / 5.983 | 12.0 / 59.9 | 484, 853 | 16.95 |
| final 1 | 596732412 | 3.72 | 0.245 / 1.863 / 4.607 | 12.0 / 23.8 | 483, 824 | 11.35 |
| baseline 2 | 879757063 | 3.80 | 0.250 / 2.367 / 6.111 | 11.6 / 33.3 | 483, 733 | 16.82 |
| final 2 | 32823560 | 3.83 | 0.257 / 2.007 / 4.703 | 12.2 / 23.7 | 483, 810 | 10.36 |
| baseline 3 | 101900651 | 3.81 | 0.255 / 2.479 / 6.815 | 12.1 / 36.9 | 483, 803 | 16.80 |
| final 3 | 199558724 | 3.77 | 0.245 / 1.895 / 4.575 | 12.0 / 24.7 | 483, 851 | 11.33 |

Their faults, in order. Phases end at the given ms after the last heartbeat or the start of the move. No fault
caused a coordinator lookup. Clients saw one new attempt per fault, and none after `short-pause`.

| Run | Fault | Recovery, s | Refusal, ms | Detection / commit / restore / replay / serving |
|---|---|---|---|---|
| baseline 1 | `pause-worker` | 4.194 | 4181 | 500 / 1306 / 1831 / 4017 / 4038 |
| | `kill-worker` | 3.687 | 3730 | 233 / 253 / 987 / 3468 / 3494 |
| final 1 | `pause-worker` | 3.271 | 3297 | 500 / 1307 / 1666 / 3105 / 3128 |
| | `kill-worker` | 1.960 | 2045 | 47 / 61 / 683 / 1781 / 1799 |
| | `pause-worker` | 3.011 | 3104 | 500 / 1304 / 1587 / 2887 / 2899 |
| | `short-pause` | 1.099 | 902 | |
| | `drain-worker` | 0.0 | 102 | 0 / 1508 / 1579 / 1599 / 1610 |
| | `pause-worker` | 2.708 | 2792 | 501 / 1303 / 1590 / 2693 / 2705 |
| | `worker-and-leader` | 3.348 | 3362 | 501 / 1309 / 1566 / 2737 / 2783 |
| | `pause-worker` | 2.734 | 2810 | 500 / 1305 / 1592 / 2673 / 2694 |
| | `second-failure` | 5.196 | 5179 | 500 / 1303, then superseded |
| baseline 2 | `pause-worker` | 4.235 | 4298 | 501 / 1342 / 1818 / 3989 / 4009 |
| final 2 | `pause-worker` | 3.371 | 3440 | 503 / 1306 / 1606 / 3245 / 3256 |
| | `short-pause` | 0.975 | 903 | |
| | `worker-and-leader` | 3.363 | 3390 | 500 / 1310 / 1584 / 2818 / 2860 |
| | `pause-worker` | 2.720 | 2880 | 501 / 1305 / 1623 / 2767 / 2783 |
| | `kill-worker` | 1.856 | 1916 | 151 / 163 / 641 / 1730 / 1752 |
| | `drain-worker` | 1.564 | 113 | 0 / 1429 / 1500 / 1531 / 1539 |
| | `pause-worker` | 2.806 | 2875 | 500 / 1304 / 1564 / 2737 / 2753 |
| | `second-failure` | 4.624 | 4615 | 500 / 1303, then superseded |
| baseline 3 | `pause-worker` | 3.775 | 3843 | 500 / 1306 / 1917 / 3775 / 3796 |
| final 3 | `pause-worker` | 3.214 | 3252 | 500 / 1308 / 1618 / 3039 / 3071 |
| | `drain-worker` | 1.678 | 128 | 0 / 1539 / 1604 / 1643 / 1658 |
| | `pause-worker` | 2.816 | 2903 | 500 / 1303 / 1606 / 2743 / 2755 |
| | `short-pause` | 0.934 | 900 | |
| | `kill-worker` | 1.726 | 1875 | 42 / 62 / 568 / 1631 / 1660 |
| | `pause-worker` | 3.041 | 3084 | 500 / 1302 / 1565 / 2836 / 2855 |
| | `worker-and-leader` | 3.824 | 3868 | 501 / 1323 / 1599 / 2953 / 2987 |
| | `second-failure` | 4.762 | 4740 | 500 / 1304, then superseded |

A drain's recovery time counts from the request, so it includes about 1.5 s of preparation before the refusal.

| `--drain` | Seed | Scans/s | Per CPU-second | Query p50 / p99 / p99.9, ms | Checkpoints: count, mean MB, longest ms | Resident GB |
|---|---|---|---|---|---|---|
| baseline | 590357915 | 2,919,026 | 373,611 | 1.04 / 23.9 / 40.7 | 1, 903, 3,260 | 19.5 |
| final | 836528379 | 2,744,086 | 350,727 | 0.78 / 26.5 / 44.3 | 2, 750, 5,054 | 14.7 |
| final | 690027086 | 2,820,079 | 362,711 | 0.72 / 25.2 / 43.8 | 2, 750, 4,592 | 14.7 |

Three drains of each were planned. The other three were skipped at a deadline that was set before the series.

## Conclusions

- **No throughput gain over the baseline was measured.** The baseline drained 1.96M scans/s on a busy host
  ([baseline](baseline.md)) and 2.92M on an idle one, so the rise from 1.96M in [throughput](throughput.md) is no
  evidence of a gain. Nor do these runs prove a 5% regression: the baseline has one run, and one checkpoint
  started during it, against two. A drain of 17 s is too short for a 10 s checkpoint interval; use a larger `--backlog`.
- The ten silent losses come from three clusters, and are not ten independent runs. Their median of 2.91 s meets
  the target only because seven ran on warm code. Every first fault took over 3 s, and first faults are what is
  comparable with the baseline: 3.27 against 4.19 s.
- Replay is still the largest phase that can shrink: 1.1-1.6 s after the restore.

## Three alternations of `--drain`

On the development guest (family 26, otherwise idle, cores 0-23), in millions of scans/s: `baseline` 2.12, 2.07, 2.04;
`a1209d2` 2.46, 2.22, 2.06. All six runs were valid. The order is the opposite of series B's.
