# Coordinator

Unless stated otherwise, figures are from single runs on 16 cores of a shared 32-core machine, over loopback.

## Level-triggered control

A failover can interrupt a checkpoint, a recovery or a move at any step, and a log write can have an unknown outcome.
Request and reply chains need a retry and a takeover path for each step. Instead, a heartbeat carries the worker's
whole control state, every log command is conditional, and each component compares the replicated state with its goal
in every step of one loop. A new leader runs the same code from the same inputs. The price is a pass over all workers
per step.

That price was measured with three real coordinators and 1,000 stub workers, which speak the control protocol and
process nothing:

| Measure | Result |
|---|---|
| Leader CPU at 5,000 heartbeats/s | 0.30 cores |
| Least lease time remaining at a renewal, steady state | 1,753 ms of 2,000 |
| The same across a SIGKILL of the leader | 1,057 ms; no new attempt |
| 8 workers go silent, until the last survivor has its new lease (3 runs) | 1,999-2,010 ms; one attempt each |
| Sent by the leader at the start, with a full assignment for everyone | 61.5 MB |
| Sent by the leader in the 4 s around a machine loss, with an assignment difference | 4.3-4.4 MB |
| Checkpoint with empty acknowledgements | 44-114 ms |

Decisions that the design left open:

- Leases are granted only in an activated attempt. The members of the last activated attempt are then the only possible
  holders, and that list is all that a new leader needs for L3.
- A lease request that was confirmed before the activation is granted at the activation, which saves a log write.
- An operator's restore allocates a new checkpoint ID for the old content. No worker can take state in its memory for
  it, and savepoints, older checkpoints, offset repair and a lost log share one path.
- Pins are leader memory. A savepoint copy that outlives its leader may fail, which is cheaper than expiring durable pins.

## What failed

**One attempt per restarted worker.** After a restart of all nodes, a new leader saw that one member's address had a new
process and started an attempt with the other members, from which it had never heard. Four simulated runs with 200
workers had 164 attempts, nearly all in one run. No check failed; the coverage counts showed it. The leader now waits
until each member has answered or is suspected.

**Range fragmentation.** A joining worker first took key groups one at a time from the most loaded workers. Rounding left
single key groups behind: 300 replacements among 200 workers gave 2,562 ranges. Survivors now return inherited ranges
whole, and the same test stays within its limit of 800.

**False evictions at a large start.** With 1,000 real workers, 16 cold JVMs to 8 cores, about 190 were evicted in 5
attempts before the cluster settled. Until a starting job serves, the eviction timeout is now 10 s. This has a simulated
test but was not repeated on the fleet.

## Unhealthy workers

`bench --fault slow-worker` lets one of 4 workers run a tenth of the time.

| Profile | Rule | Recovery | Longest refusal |
|---|---|---|---|
| `dense`, 200,000 parcels | Time per record; drain with two checkpoints | 14.7 s | 12.1 s |
| `dense`, 200,000 parcels | Time per record; evict after the prefetch if the job lags by 1 s | 11.2 s | 7.1 s |
| `smoke` | Time per record | none in 120 s | |
| `smoke` | Also late heartbeat timers | 15.6 s | 0.24 s |

In the first row the checkpoints waited behind the straggler's backlog: 5.3 s from detection to the attempt, against
0.4 s in the second, where the replay took 1.3 s longer. Buffers peaked at 10.5 MB. The third row was a wrong guess: a
mostly idle process is rarely stopped inside a batch, so its time per record looks normal. The worker now counts timers
that fire over 20 ms late. It reports a count and not a sum, so that a single pause under 1 s cannot cause a move.

A checkpoint used to be aborted at its first decline. One worker with broken store access then prevented every
checkpoint, and looked like a store outage. The leader now collects all answers, and blames a worker only if all others
succeeded, twice.

Not handled: a slow worker is kept if one key has 30% of its records and its timers are punctual. Health history is
leader memory, so a failover ends a quarantine.
