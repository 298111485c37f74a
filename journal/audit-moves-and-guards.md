# Audit of moves, leases and guards

Release 0.2.0 rebuilt handoffs, barriers and heartbeats at once, and added witnesses, identity proofs and port limits. This audit read those changes against the
invariants, compared every changed test with its version in c92d8e4, and recorded clients under faults. All runs shared 32 cores at a load average of 37 to 135, so times are noisy.

No run lost data, repeated an event or got an answer from a deposed owner. Most faults lay between two changes that were each right alone.

## Faults

| Fault | Found by | Fix | Test |
|---|---|---|---|
| A worker that survived a stop of its clock omitted the stop from `lag_ms` (Q3). The simulation's checker excused that | Known limit | Grants carry the coordinator's uptime | `WitnessScenarioTest` |
| A key that failed while the wall clock was ahead stored a future time, so the next stage understated its lag (Q3) | Seed 503 | The task also keeps the monotonic time | `HeldKeysTest` |
| If a worker and the holder of its output left together, the holder was dropped before its replacement was listed (M7) | Seed 7626 | A leaving holder stays in the plan | `ProtectionScenarioTest` |
| A replayed source record counted as applied while its event waited at a held key | Known limit | The leader asks the workers for those offsets | `RecordRepairIT` |
| An abandoned call that returned was not retried if its key had moved | Known limit | The leader forwards the event's ID, in each attempt | `HeldKeysTest`, `ReplicatedRecoveryTest`; once on real processes |
| Handoffs under 5 s apart stopped all load measurement (S2) | Known limit | A report omits only what moved, and the leader's round continues | `BalanceScenarioTest` |
| Grants are read at the next heartbeat, so a query without a witness waited 106 ms, against the documented 60 | An existing test | Such a query has them read on arrival | `WitnessScenarioTest` |
| The longer probe timeout stretched the probe interval. Suspicion came at 152 ms, and a gap of 280 ms raised the timeout to 386 ms instead of 412 | Restoring a test | Probes every 25 ms, and an exact deadline | `FailureDetectorTest` |

The escaping of events and the distribution's own version had no test, and now have one.

### Options for the stopped clock

- Advancing the worker's clock by the stop would correct every timer and lag. It was not built: a witness's base reading from before the correction would hide a second pause of the same length, which breaks L11.
- Witnesses' readings belong to single connections, and a client could falsify them.
- A grant precedes every answer after a long stop, so it was chosen. A read pays one comparison with a volatile field; that cost was not measured.

### Options for the abandoned call

Retrying on every new owner is simpler. But an endless loop would then take a thread on each worker that the key visits, and a restart would no longer end it.

## Changed tests

| Test | Change | Judgment |
|---|---|---|
| `FailureDetectorTest` | Pinned the old probe timeout instead of the default | Loosened, and hid a fault. Restored |
| Simulation, Q3 | Subtracted every stop of a clock | Loosened. Now only if workers run on another machine too |
| Simulation, R2 | Accepts a worker's `catch_up_stalled` after one second | Follows the new R2, but trusts the product. `FallbackScenarioTest` checks that a slow replay is awaited |
| Simulation, M4 | Counted the new copies on joining workers as restorable (seed 8016) | Wrong: status and the check of M7 count them as no protection. Corrected |
| Simulation, L3 and P4 | After a stop of the clock, checks answers instead of the lease | P4 as written |
| Fallback without Kafka; rebalancing of idle workers; exit codes of replays; one blocked holder; a join with a full store | New expectations | Follow R2, S3, the commands' outcomes, M9 and N2, and are as strict |
| Preloading, io_uring, exports of key groups | Deleted | With their code |

## Recorded runs

A recorder that shares no code with the project's checkers ran 3 coordinators and 6 workers on 3 simulated machines, at 1,500 events a second. The third run had all fixes but that of M7.

| Seed | Faults | Answers | Wrong answers | Greatest staleness beyond `lag_ms` | Longest refusal with a limit of 5 s |
|---|---|---|---|---|---|
| 7301 | 51 | 897,710 | 0 | 420 ms | 10.2 s |
| 7302 | 49 | 904,352 | 0 | 407 ms | 10.4 s |
| 7303 | 44 | 853,267 | 0 | 460 ms | 10.7 s |

All three fail the recorder, whose rules are those of c92d8e4. Neither cause is the machine's load:

- **S3.** Two paused workers that hold both copies of a key group are awaited for 10 s. If they stay paused, that costs far more than the fallback, which took under 3 s in the other faults with that limit.
- **R2.** In seed 7301, 2,783 answers had less than a discarded replicated checkpoint, and none less than the durable one. All came from four attempts that logged `catch_up_stalled`,
  while a machine's link was limited to 6 Mbit/s. Their `lag_ms` was 10 to 28 s. A link that is merely slow can thus count as a stalled replay.

## What remains

- `lag_ms` can omit a stop for input that passes between a paused and a running machine, if neither is replaced.
- A held key that failed while the wall clock was ahead, and then moves, takes only its wall-clock time along.
- A replayed record of a split that no longer exists cannot be found at a held key.
