# Measurements after the rewrite for speed

The runs behind [docs/performance.md](../docs/performance.md). [final-measurements.md](final-measurements.md) has those of version 0.1.0 (`dc08642`),
and the peers' faults. Each series on "machine A" had its own otherwise idle guest. In every Keyflow run on this page, all parcels equalled the oracle. Runs are valid unless marked.

## Keyflow, the baseline and the peers

Machine A, `6b98f0d`. Each round ran `streams`, the baseline's two runs, Keyflow's two, `flink` and `jet`, one at a time, each through its own call of `compare.py`.

| Drain of 90M scans | Seed | Scans/s | Per CPU-second | Query p50 / p99 / p99.9, ms | Completed checkpoints: count, mean MB, longest ms | Resident GB |
|---|---|---|---|---|---|---|
| baseline 1 | 758043015 | 2,509,760 | 317,691 | 1.17 / 31 / 61 | 3, 1,168, 8,079 | 21.0 |
| Keyflow 1 | 722109358 | 4,074,057 | 517,538 | 0.71 / 18 / 40 | 1, 1,307, 3,210 | 12.8 |
| baseline 2 | 874426249 | 2,810,041 | 354,938 | 1.17 / 1,004 / 1,028 | 2, 860, 4,742 | 21.5 |
| Keyflow 2 | 741053296 | 4,264,594 | 539,276 | 0.72 / 17 / 30 | 1, 1,403, 3,531 | 12.2 |
| baseline 3 | 182637350 | 2,891,845 | 365,455 | 1.12 / 29 / 53 | 3, 1,266, 5,887 | 21.2 |
| Keyflow 3 | 783294067 | 4,346,776 | 570,518 | 0.74 / 1,004 / 1,028 | 1, 703, 2,040 | 13.7 |

In one drain of each version, over 1% of the queries reached their deadline of 1 s. **The cause is unknown**, because those logs were not kept. Our guess is that
writing Kafka's backlog to the shared disk stalled the coordinators' log, so that leases lapsed. Three drains on machine B did not reproduce it: they ran at 3.48M, 3.99M
and 3.29M scans/s with a p99 of 27-36 ms, and in the last a probe's longest `fdatasync` was 0.25 s.

| Steady load, then a silent loss | Seed | Cores | Query p50 / p99 / p99.9, ms | Freshness p99, ms | Checkpoint mean MB, longest ms | Resident / state, GB | Recovery, s |
|---|---|---|---|---|---|---|---|
| baseline 1 | 367630668 | 3.98 | 0.26 / 2.69 / 6.85 | 62 | 483, 868 | 16.81 / 5.43 | 3.866 |
| Keyflow 1 | 75102203 | 3.34 | 0.25 / 1.49 / 3.41 | 24 | 507, 665 | 8.90 / 5.50 | 2.477 |
| baseline 2 | 678464000 | 3.94 | 0.27 / 2.67 / 6.75 | 51 | 483, 844 | 17.05 / 5.43 | 5.009 |
| Keyflow 2 | 300751988 | 3.43 | 0.25 / 1.46 / 3.60 | 24 | 507, 696 | 8.85 / 5.50 | 2.783 |
| baseline 3 | 581580809 | 3.95 | 0.28 / 2.96 / 7.33 | 67 | 483, 939 | 16.78 / 5.43 | 4.325 |
| Keyflow 3 | 420827969 | 3.53 | 0.27 / 1.56 / 3.63 | 23 | 507, 689 | 8.86 / 5.51 | 2.773 |

| Peer, round | Drain scans/s | Per CPU-second | Query p50 / p99 / p99.9, ms | Failed queries | Freshness p99, ms | Longest checkpoint, s |
|---|---|---|---|---|---|---|
| `flink` 1 | 966,433 | 121,259 | 117 / 1,237 / 1,252 | 205,005 | 208 | 5.2 |
| `flink` 2 | 1,187,139 | 148,855 | 2.3 / 565 / 668 | 0 | 187 | 4.6 |
| `flink` 3 | 1,438,868 | 180,323 | 8.4 / 1,060 / 1,147 | 24,701 | 407 | 3.6 |
| `streams` 1 | 400,748 | 51,439 | 0.51 / 16.5 / 33.7 | 0 | 536 | |
| `streams` 2 | 498,493 | 63,772 | 0.37 / 10.5 / 22.4 | 0 | 337 | |
| `streams` 3 | 401,319 | 51,376 | 0.40 / 11.1 / 26.5 | 0 | 206 | |
| `jet` 1 | 450,265 | 57,317 | 1.85 / 24.2 / 45.3 | 0 | 1,383 | 1.7 |
| `jet` 2 | 476,574 | 60,620 | 2.52 / 31.9 / 107 | 0 | 1,814 | 2.1 |
| `jet` 3 | 436,220 | 55,566 | 1.80 / 27.8 / 109 | 0 | 1,611 | 1.8 |

Every checked parcel of every peer matched. Flink and Kafka Streams were given `-XX:+UseCondCardMark`, which had helped Keyflow. Its effect on them was not
isolated, and none is visible: their earlier medians were 1.30M and 0.40M. Against that 1.30M, Keyflow's ratio is 3.3.

## Against version 0.1.0

Three alternations each on machine A. Each version ran its own generator.

| | `dc08642` | Later version |
|---|---|---|
| Drain of 50M scans, millions/s (`8b1276b`) | 2.72, 2.97, 2.92 | 5.01, 4.90, 4.81 |
| Silent loss, s (`579d416`, as below) | 3.32, 3.22, 3.01 | 2.77, 2.42, 2.82 |
| SIGKILL, s | 2.06, 2.08, 1.87 | 1.37, 1.34, 1.64 |
| Query p99, ms | 2.34, 1.85, 2.05 | 1.74, 1.36, 1.42 |
| Resident GB, before pages were packed | 10.8, 11.5, 11.7 | 9.42, 9.40, 9.55 |

A last series compared `dc08642` with `568c19d`. The host withheld CPU time during its last three runs, and the two in brackets were invalid because the generator was late.

| | `dc08642` | `568c19d` |
|---|---|---|
| Silent loss, s | 3.26, 3.42, [3.40] | 3.20, [2.89], 2.71 |
| SIGKILL, s | 1.70, 2.01, [2.22] | 1.49, [1.85], 1.69 |
| A second loss during the recovery, s | 5.24, 4.67, [4.88] | 4.20, [4.42], 4.24 |
| Query p99, ms | 2.22, 1.86, [19.1] | 1.62, [1.98], 2.16 |
| Resident GB | 10.4, 11.5, [10.4] | 8.81, [8.93], 8.80 |

SIGKILL was slower than at `579d416`. That may be the host, or page faults in the restore now that less memory is resident; the two were not separated.

**The 4.9M overstated the rate.** That drain lasted 10 s, so most of its changes were checkpointed after its end. The backlog is now 90M. The last changes of
a drain still escape its checkpoints, so a rate that is sustained for minutes would be somewhat lower than 4.26M.

## Machine B

One run of `568c19d` with six faults (seed 387748939): silent loss 3.48 s, of which the restore ended at 2.04 s; SIGKILL 1.64 s; a drain refused queries for 138 ms; a pause
of 900 ms 0.97 s, without a rollback; worker and leader 3.15 s; a second failure 4.80 s. Query p99 was 2.05 ms. Under a profiler and beside other load,
`dc08642` had taken 4.15 s for the silent loss there.

An idle worker with 8 visible cores used 6.0, 4.0, 3.0, 2.5, 2.0, 3.2, 2.4 and 1.8% of a core in its first eight minutes. A second one used 2.1, 1.9, 1.6 and 1.4% in the
five-minute intervals that ended at minutes 7, 12, 17 and 22. In its third minute, a third was the compiler, a third Kafka polls and a fifth heartbeats.
