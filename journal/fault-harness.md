# The fault harness and the outside checker

The simulation covers the protocol logic, but not Ratis, Netty, Kafka, threads or the file system.
`keyflow chaos` runs the distribution unchanged, so no fault may need a hook in the product.

## How faults are injected

| Fault | Chosen | Rejected |
|---|---|---|
| Partitions | One network namespace per node, and blackhole rules in the harness's own namespace, which routes between them. Packets are dropped silently, one direction at a time | Loopback proxies cannot tell which node connected, and acknowledge data that a real partition would not |
| Hung task | The JVM's debugger interface suspends one thread | A job that blocks on a special record hangs only inside user code. That would have missed the bug below |
| Full disk | `prlimit --fsize=0` on the running process | A small tmpfs would lose the event logs with the namespace |
| Wall clock jump | libfaketime in each node | Time namespaces shift only the monotonic clocks |
| S3 errors | A proxy that fails responses, so that each failed write has an unknown outcome | Failing requests, which the store's own tests cover |

Order is checked without clocks: a request notes the highest attempt, version and count that its process had
received, and event logs are sorted by Raft term. Only P4 across machines compares times.

## Evidence that it can fail

Each defect was compiled into a copy of the distribution and run with `chaos --seed 5`.

| Defect | `--faults` | Result |
|---|---|---|
| No lease check before a reply | `zombie-worker,isolate-worker` | 50 violations at the first fault; P4, from the raw RESP readers |
| Barriers do not block their inputs | `kill-worker` | 61 violations at the first fault; P3, scans applied twice |
| A new attempt resets the ID counter to the last completed checkpoint | `zombie-worker` | 7 violations in 10 faults; P2 |
| One partition's checkpointed offset is one too low | `kill-worker` | 7 violations at the first fault; P3 |
| The start-up gate is always open | `stale-majority` | At the first fault, P6 (a leader behind its predecessor) and P2; then no leader |

## Runs

All at the `smoke` load with 3 workers, on 16 vCPUs shared with unrelated builds (load average 20-90).

| Seed | Faults | Kinds | Result |
|---|---|---|---|
| 1 | 50 | All but S3 | No violation |
| 3 | 16 | `s3-errors` on MinIO | No violation |
| 2027 | 200 | All but S3 | No violation in 735,543 answers, 12,872 events and 137 served attempts; 30,000 parcels equal the oracle after 4.0M scans |

## What those passing runs hid

Reading the logs of the 200 faults for each fault's effect showed that two had none or too little.

- `hang-task` lasted up to 5 s and never caused an eviction, which looked like bad luck. Held until the
  cluster reacts, it failed at once: no record was applied for 180 s, two checkpoints in a row timed out, and
  the status stayed RUNNING. A task counted as hung only while it ran the job's code. Workers now also
  post a probe to each task thread.
- Losing one coordinator's disk while the other two are current does not need the start-up gate.
  `stale-majority` now builds the case that does. Its first version emptied the disk, and passed 5 faults
  even without the gate, because Ratis itself ignores votes from an empty log. It needs an old disk.

`bench --fault slow-worker` at the `smoke` load did not recover in 120 s. A throttled worker that is mostly
idle has a normal cost per record, so it was not a straggler, although its queries were late. The leader
now also drains a worker whose heartbeat timer keeps firing late.

After the fix (commit `35b5f68`), the schedule that had failed passed its 12 faults
(`--seed 4 --fault-count 12 --faults stale-majority,hang-task,clock-jump`). The load average reached 150 on
16 vCPUs, and one step took 98 s and 8 Raft terms to become healthy. CPU starvation is the likely cause; that
was not confirmed.

One failure was the harness's own. It restarted a killed worker before the old process had released its
ports, because the check for free ports cannot see into another network namespace.

## The long run after those fixes

On commit `35b5f68`, `keyflow chaos --seed 2027 --fault-count 200 --faketime-library ...` ran every kind but
`s3-errors` in 26 minutes, at a load average of 70-160. It had no violation in 1,010,549 answers, 15,148 events
and 142 served attempts over 71 Raft terms, and all 30,000 parcels equalled the oracle after 6.1M scans.
`keyflow check` on its files agreed. No chaos run has used more than the `smoke` load.

The same 200 faults on `ef74c88`, after the TTL fix, took 17 minutes: no violation over 139 served attempts, and all 30,000
parcels equalled the oracle after 3.9M scans.
