# The cost of the fixes in 0.2.1

## Method

In each series, version 0.2.0 (472c5287) and one later commit ran alternately, three times each, on a new guest with 32 AMD EPYC vCPUs (family 25) that ran nothing else. Files were on ext4.
Each commit used its own generator and client. There was no warm-up run and no `keyflow train`. A run is these two commands, each with a new cluster:

```sh
bin/keyflow bench --profile dense --parcels 500000 --seed 7 --drain --backlog 45000000 --json r.json
bin/keyflow bench --profile dense --parcels 500000 --seed 7 --duration 20s --json r.json
```

## The latest series: e8143aa7

Rows are in the order of execution. All 12 reports were valid, with 500,000 verified parcels and no violation.

| `--drain` | Scans/s | Scans per CPU-second | Worker cores | Query p50 / p99, ms | Resident memory, GB |
|---|---|---|---|---|---|
| 0.2.0 | 2,843,422 | 373,741 | 7.608 | 0.583 / 31.1 | 8.63 |
| e8143aa7 | 2,856,599 | 375,918 | 7.599 | 0.619 / 29.1 | 8.42 |
| 0.2.0 | 3,404,706 | 451,074 | 7.548 | 0.567 / 23.2 | 7.79 |
| e8143aa7 | 3,227,657 | 423,355 | 7.624 | 0.623 / 27.8 | 8.23 |
| 0.2.0 | 3,653,487 | 484,998 | 7.533 | 0.543 / 24.3 | 7.30 |
| e8143aa7 | 3,021,554 | 397,835 | 7.595 | 0.575 / 27.5 | 8.24 |

| 400,000 scans/s | Query p50 / p99, ms | Scan to queryable, p99, ms | Worker cores | Resident memory, GB |
|---|---|---|---|---|
| 0.2.0 | 0.259 / 2.287 | 26.2 | 4.124 | 5.91 |
| e8143aa7 | 0.279 / 2.639 | 28.3 | 4.493 | 5.59 |
| 0.2.0 | 0.263 / 2.143 | 25.9 | 4.144 | 5.74 |
| e8143aa7 | 0.269 / 2.239 | 26.5 | 4.363 | 5.80 |
| 0.2.0 | 0.249 / 1.943 | 25.6 | 4.117 | 5.70 |
| e8143aa7 | 0.255 / 2.239 | 25.5 | 4.180 | 5.78 |

The median maximum rate is 11% lower, inside the range of 0.2.0. The three pairs differ by 0%, -5% and -17%.
At the steady rate, the workers use 6% more CPU, and those ranges do not overlap. The ranges of latency and memory do.
Later commits were not measured. They include one `Math.min` in each step of a task, and the file source's reading of several short files in one poll.

## The series of 0c8901c2

Rows are in the order of execution. All 12 reports were valid, with 500,000 verified parcels, no violation, no needless rollback and no query that was not good.

| `--drain` | Scans/s | Scans per CPU-second | Worker cores | Query p50 / p99 / p99.9, ms | Resident memory, GB |
|---|---|---|---|---|---|
| 0.2.0 | 2,747,420 | 357,877 | 7.677 | 0.631 / 29.6 / 53.0 | 8.62 |
| 0c8901c2 | 2,988,842 | 388,161 | 7.700 | 0.651 / 29.6 / 44.5 | 8.26 |
| 0.2.0 | 2,950,433 | 387,909 | 7.606 | 0.639 / 25.0 / 40.4 | 7.80 |
| 0c8901c2 | 3,243,010 | 425,146 | 7.628 | 0.591 / 27.6 / 52.2 | 8.22 |
| 0.2.0 | 3,731,034 | 489,894 | 7.616 | 0.543 / 22.7 / 37.4 | 7.27 |
| 0c8901c2 | 3,241,608 | 427,540 | 7.582 | 0.551 / 25.5 / 51.5 | 7.97 |

| 400,000 scans/s | Query p50 / p99 / p99.9, ms | Scan to queryable, p99, ms | Worker cores | Resident memory, GB |
|---|---|---|---|---|
| 0.2.0 | 0.250 / 1.975 / 6.111 | 26.1 | 4.053 | 5.72 |
| 0c8901c2 | 0.251 / 2.079 / 5.695 | 25.5 | 4.015 | 5.84 |
| 0.2.0 | 0.257 / 1.959 / 5.567 | 26.9 | 4.198 | 5.71 |
| 0c8901c2 | 0.242 / 1.935 / 7.839 | 25.3 | 4.054 | 5.81 |
| 0.2.0 | 0.243 / 2.255 / 7.263 | 24.8 | 3.920 | 5.78 |
| 0c8901c2 | 0.263 / 2.399 / 8.383 | 26.1 | 4.245 | 5.86 |

The median maximum rate of 0c8901c2 is 9.9% higher, which is no evidence of a gain: it is inside the range of 0.2.0, whose fastest drain was 36% faster than its slowest.
The three pairs differ by +9%, +10% and -13%, so this series neither confirms nor excludes the loss of 10% in the series below.
The guest's vCPUs waited for the host for 6.9-9.1 s in each run of 0.2.0 and for 1.0-1.5 s in each run of 0c8901c2, beside about 1,450 CPU-seconds used. The cause is unknown.
At the steady rate, the ranges of latency and CPU overlap. Resident memory is 2% higher, and its ranges do not overlap.

## The series of 9ea2fb9e

Rows are in the order of execution. All 12 reports were valid, with 500,000 verified parcels, no violation, no needless rollback and no query that was not good.

| `--drain` | Scans/s | Scans per CPU-second | Worker cores | Query p50 / p99 / p99.9, ms | Resident memory, GB |
|---|---|---|---|---|---|
| 0.2.0 | 3,368,011 | 439,115 | 7.670 | 0.567 / 26.5 / 39.9 | 8.55 |
| 9ea2fb9e | 3,289,474 | 433,968 | 7.580 | 0.599 / 30.3 / 47.4 | 8.21 |
| 0.2.0 | 3,534,402 | 468,009 | 7.552 | 0.555 / 25.2 / 39.7 | 7.73 |
| 9ea2fb9e | 3,184,263 | 420,365 | 7.575 | 0.547 / 26.4 / 44.3 | 8.11 |
| 0.2.0 | 3,652,597 | 479,847 | 7.612 | 0.563 / 22.9 / 38.7 | 7.47 |
| 9ea2fb9e | 3,093,209 | 405,029 | 7.637 | 0.579 / 26.6 / 42.5 | 8.25 |

| 400,000 scans/s | Query p50 / p99 / p99.9, ms | Scan to queryable, p99, ms | Worker cores | Resident memory, GB |
|---|---|---|---|---|
| 0.2.0 | 0.263 / 2.367 / 8.127 | 27.1 | 4.332 | 5.64 |
| 9ea2fb9e | 0.277 / 2.431 / 7.615 | 27.4 | 4.405 | 5.83 |
| 0.2.0 | 0.271 / 2.239 / 7.391 | 26.6 | 4.325 | 5.79 |
| 9ea2fb9e | 0.251 / 2.175 / 6.687 | 25.0 | 4.143 | 5.84 |
| 0.2.0 | 0.255 / 2.095 / 7.839 | 26.8 | 4.156 | 5.85 |
| 9ea2fb9e | 0.252 / 2.111 / 6.847 | 24.8 | 4.168 | 5.78 |

The median maximum rate fell by 9.9%, and the scans per CPU-second by 10.2%. Every drain of 9ea2fb9e was slower than every drain of 0.2.0, but the size of the loss is uncertain:
the three pairs differ by 2%, 10% and 15%. No profile was taken, so the cause is unknown. The runs at the steady rate show no cost.

## The series of 4d63b9b1

Three alternating runs of 0.2.0 and of the earlier commit 4d63b9b1, with the same options, showed no loss of maximum rate. Only their medians and ranges were recorded.
The median of 0.2.0 itself differs by 6% between this series and that of 9ea2fb9e, so they do not prove that the loss arose after 4d63b9b1.

| | 0.2.0 | 4d63b9b1 |
|---|---|---|
| Maximum scans/s | 3.33M (2.86-3.42) | 3.35M (3.29-3.42) |
| Scans per CPU-second | 440k (375-450) | 439k (433-450) |
| Query p50, ms | 0.259 (0.254-0.259) | 0.269 (0.242-0.271) |
| Query p99, ms | 2.11 (2.06-2.11) | 2.26 (1.99-2.48) |
| Scan to queryable, p99, ms | 26.4 (26.0-26.8) | 26.5 (25.5-26.9) |
| Cores of all workers | 4.16 (4.12-4.31) | 4.35 (3.90-4.50) |
