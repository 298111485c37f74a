# The baseline

The tag `baseline` is commit `4808af867b5cb925de79bd70dcdea3404d67b966`: the first complete system, with
a usable load generator and before any tuning on a running cluster. Later versions are timed against it
with the same commands.

It is not a naive design. In-memory rollback, delta checkpoints with a rolling base, prefetch and the early
attempt start were built from the start, so the gain of each is measured with its switch and not against
this commit. Workers ran the serial collector with a 64 MB initial heap, and 4 source and 4 keyed threads each.

## Figures

One run of each command, all valid, with no violation and all 3M parcels equal to the oracle. The machine is
a KVM guest with 32 AMD EPYC vCPUs, 125 GiB and one virtio disk, on Temurin 25. The four workers shared 8
vCPUs and everything else 8 more. The other 16 were saturated by unrelated builds and tests, which share
the caches, the memory bandwidth and the disk, so use alternating runs and not this table for ratios.

| `keyflow bench --profile dense` | `--fault none` | `--fault pause-worker` | `--drain` |
|---|---|---|---|
| Seed | 533205713 | 8900444 | 430520281 |
| Recovery time | | **5.1 s** | |
| Scans/s | 400,000 | 400,000 | **1,957,000** |
| Scans per worker CPU-second, 60,000 queries/s included | 94,000 | 93,000 | 259,000 |
| Busy worker cores | 4.2 | 4.3 | 7.6 |
| Query p50 / p99 / p99.9, ms | 0.31 / **4.4** / 22 | 0.32 / 3.8 / 11 | 2.5 / 46 / 70 |
| Freshness p50 / p99, ms | 13 / 75 | 13 / 71 | |
| Checkpoints: count, mean size, longest | 3, 485 MB, 1.14 s | 1, 503 MB, 0.95 s | 2, 931 MB, 5.3 s |
| Resident memory of all workers, for 5.4 GB of state | 16.8 GB | 17.0 GB | 19.8 GB |
| Preload of 96M scans, scans/s | 1,280,000 | 1,470,000 | 1,255,000 |
| Wall time | 137 s | 122 s | 158 s |

The recovery, in ms after the lost worker's last heartbeat:

| Detection | Commit | Seek | Activation | Rollback | Restore | Replay | Serving |
|---|---|---|---|---|---|---|---|
| 500 | 1,328 | 1,372 | 2,110 | 2,113 | 2,131 | 4,871 | 4,892 |

Replay is the largest phase, at 2.7 s. The prefetch had not ended at the commit, and rollback and restore
took 0.8 s after it. No client asked a coordinator for the location table. Resident memory is three times
the state.
