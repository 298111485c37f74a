# Recovery time

Targets: a median of 3 s (maximum 5 s) after a silent loss, 1.5 s after SIGKILL, and under 300 ms of refusal
for a planned move. **On `dense` the default configuration misses the first two**: 3.6-4.1 s and 2.4 s. The
last planned moves refused queries for 0.16-0.27 s. `docs/performance.md` has the figures of the final code.

## How this was measured

`keyflow bench --profile dense --fault ...`, workers on 8 vCPUs of a 32-vCPU AMD EPYC guest. Host A also
ran builds and tests on 16 other vCPUs. Host B ran two such clusters at once. **Every figure is one fault in
one run**, not the three alternating runs that a comparison needs, so a difference below about 0.4 s shows
nothing. "First" is a cluster's first fault; "later" follows an earlier recovery, so more code is compiled.

## Phases and limits

After a loss 9 s into an interval, 3 workers restore 1.35 GB, undo 2.7M events and replay about 4.8M.

| Phase | Limit | First version | Last version, first fault |
|---|---|---|---|
| Wait before the rollback | 1.2 s: a 1 s pause and one heartbeat interval | 1.31 s | 1.31 s |
| Prefetch, inside that wait | 1.5 CPU-s, or 0.2 s | unfinished at 1.31 s | 0.7 s or more; 3.4 CPU-s |
| Rollback | 0.3 CPU-s | 1.23 s | 0.54 s; 2.1 CPU-s |
| Replay | 4.8M x (0.5 µs keyed + 1/4 x 1.5 µs source) = 4.2 CPU-s, or 0.53 s | 3.14 s | 1.99 s; 6.6 CPU-s in keyed tasks |
| Lease expiry, in parallel | 2.1 s | 2.14 s | 2.13 s |
| **Recovery time** | **2.1 s** | **5.9 s** | **4.1 s** |

The limits come from single-threaded prototypes. The recovery is CPU-bound: the workers keep about 7 of 8
vCPUs busy from the suspicion onwards, and a keyed event costs 1.3-1.5 µs there, not 0.5.

## Changes, in order

| Change | Host | Silent, first | Silent, later | SIGKILL, later |
|---|---|---|---|---|
| First version | A | 5.9 s | | |
| 256 MB young generation instead of 18 MB | B | 5.2 s | | 3.1 s |
| Replay buffer | B | 5.1 s | | 2.2 s |
| Start-up warm-up of the store, direct memory access, resident reserve | B; A | 4.8 s; 5.3 s (invalid: late generator) | 3.4 s | |
| Compiler limits, and the small changes below | A | 4.1 s, 4.0 s | 3.6 s | 2.4 s |

**The compiler was a third of the first recovery.** A profile by compile task gave 9.6 CPU-s of compilation in
4.5 s. A recovery takes branches that were never profiled, and each discards a duty cycle with everything inlined
into it: `Exchange.runStep` took 1.6 s to recompile, `MailboxTask.runStep` 0.8 s. `worker.jvm` now allows one
optimizing compiler thread and keeps per-batch methods from being inlined. Compilation fell to 4.8 CPU-s.

The last row also includes four changes that were not measured by themselves: storing events without encoding
them again; pre-faulting memory for the replay's undo log when a prefetch ends (page faults in keyed tasks fell
from 1.05 to 0.46 CPU-s); delaying the first checkpoint after a recovery by 750 ms; and `source.catch-up-lag` of
700 ms instead of 500.

## Each fast path's own gain

A reduced load: 1M parcels, 200,000 scans/s, 20,000 queries/s, 4 workers on 4 vCPUs, host A, first fault. Times come
from the event logs. Only the two marked runs finished the comparison with the oracle. My 110 s timeout ended the
others, so they show the timeline and do not count as valid runs.

| Silent loss | Last heartbeat to caught up | Difference |
|---|---|---|
| Default | 3.29 s | |
| `recovery.in-memory-rollback=false` (valid) | 4.65 s | +1.36 s |
| `recovery.early-attempt-start=false` | 4.14 s | +0.85 s |
| `recovery.prefetch=false` (valid) | 3.73 s | +0.44 s |
| `worker.delta-checkpoints=false` | 3.60 s | +0.31 s, within noise; the restore ended at the same time |
| `recovery.rollback-elision=true` | 2.45 s | -0.84 s |

| SIGKILL | Closed connection to caught up | Difference |
|---|---|---|
| Default | 2.43 s | |
| `recovery.proof-of-death=false` | 3.15 s | +0.72 s |

## Trade-offs

**Early start: on.** It gains the 0.8 s between the eviction timeout and the lease's end. Healthy key groups were
refused for 2.0 s either way, because the replay outlasts the lease. With a short replay they are refused for
up to 0.8 s longer, and a pause of 1.1-1.9 s causes a rollback that waiting would avoid.

**Proof of death: on.** Workers on one machine probe each other's file locks on tmpfs. The attempt starts 1.1 s
sooner, but the restore no longer hides in a wait, so the gain is 0.7 s. Blocking on the peer's lock was rejected
on paper: the kernel reports a ring of waiters as a deadlock. A closed connection triggers a probe instead.

**Replay from memory: on.** A source task keeps its encoded batches since the last checkpoint. With compiled code
it gained 0.9 s (SIGKILL, 3.1 to 2.2 s). On a first fault it gained nothing while the compiler dominated. The run with
it used 0.76 GB more resident memory over 4 workers and 12% more steady-state CPU, but only that run had the
profiler attached; later runs with the buffer used 4.1-4.3 cores, against 4.1 without. I first wrote a cache of raw
records and dropped it unmeasured and uncommitted, because it saves the fetch but not the decoding.

**Warm successors: off.** Successors keep every worker's last checkpoint loaded. The prefetch then ends 8 ms after the
suspicion, and serving resumed at 4.2 s instead of 4.7 s. But resident memory rose from 10.8 to 18.3 GB, query p99.9
from 8 to 43 ms, and recovery time was 8.1 s, probably because reloading the copies afterwards delayed queries. The
ordinary prefetch nearly fits in the wait anyway. It should pay only with a slow store.

**Rollback elision: off.** Survivors undo events only to apply the same ones again. With elision a task keeps its state,
skips the replayed prefix after comparing a count and a hash per split, and fails into a real rollback on any
difference. It is the only configuration that went below 3 s: 2.45 s above, and 2.5 s for a later fault on
`dense` (SIGKILL: 2.0 s). Both of those `dense` runs were invalid, because the host withheld CPU during their first
faults, which took 13 and 14 s. It passed 1,000 simulation seeds with an eligible job. It is off because the guarantees say
that every key group returns to the checkpoint, and here survivors only reach the state that doing so would give.

## Planned moves

A drain on `dense` refused queries for 141, 269 and (without the replay buffer) 276 ms. A **join** took 2.1-2.4 s to catch
up, on every worker: the new worker's interpreted code could not keep up with its share of the input. It now processes
recent input on empty state for 5 s during its prefetch (`worker.warm-up-duration`), and caught up in 0.16 s.

## Many small workers

32 workers with 2,000 scans/s each, sharing 16 vCPUs of host A with Kafka and the generator. The run was invalid, because
the generator was late even in the steady state; every key matched the oracle. After a silent loss, serving resumed at
2.5 s and recovery time was 3.6 s. After SIGKILL it was 0.73 s. A drain refused queries for 282 ms.

## What did not work, and what is left

- `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, to prevent deoptimization: 5.8 s against 5.1 s.
- Two keyed tasks, a larger reserve and suspicion at 350 ms together: 4.2 and 3.7 s against 4.8 and 3.4 s. Not adopted.
- I expected the restore to be the largest phase. It never was.
- Reading a chain's objects ahead concurrently is meant for an object store's round trips. It was not measured on one.
- The largest cost is now the keyed task's time per event, mostly cache misses and undo logging. Each 0.1 µs is about 60 ms.
