# Audit of the work on efficiency and recovery

The second half of release 0.2.0 added rounds and the shared thread, direct Kafka fetches, chunked state, sectioned manifests, attempt previews, waiting queries and the drain of degraded machines.
This audit read those changes against the invariants, compared every changed test with its previous version, and recorded clients under faults. It continues [the first audit](audit-moves-and-guards.md).

## Faults

| Fault | Fix | Test |
|---|---|---|
| A prefetch discarded a poll that returned 0, and the next poll moved the position past it. If a reader does not count invalid records, the attempt neither applied nor rejected such a record. The built-in readers count them | The prefetch decodes whatever its handler has received | `DataflowPrefetchTest`: 0 rejections before, 1 after |
| In seed 20728, an answer 0.7 s after a stop of its worker's clock lacked an event and reported a lag of 159 ms (Q3). By the code, a running peer converts its times with the old clock offset, so a time within the stop appears to follow it | The stop also counts for times up to its own length after it. `lag_ms` is too high for that long | `ClockStopsTest`, and the seed |
| On a machine with two or three workers, one process's three stalls of 200 ms made the machine count as starved. Its next pause then stopped the job for 9.6 s in the simulation | One of several workers is no evidence about their machine | `MachineFaultScenarioTest`: under 2 s |
| The loader knew nothing of handoffs. A worker that had joined by one seemed to have no state, so in its first fallback it paced its reads as in a cold start: by the code, 22 a second among 200 workers and 4.5 among 1,000. After a rolling restart, that is every worker | The loader learns the present key groups before each attempt | `FallbackScenarioTest` |
| A join or a move of splits was cancelled for as long as its backups made no progress, even if the job needed it for memory or for a reader (L9, M6) | It proceeds if the job lags by 5 s | `ProtectionScenarioTest` |
| A change to `ProtectionScenarioTest` deleted the test of a drain that outlasts its timeout, which had been added minutes earlier | Restored unchanged | It passes |
| Once queries also waited in a recovery, a refusal could name a handoff that did not exist | The message names both | None |
| The Javadoc promised a decoder one thread, but a task now changes threads between steps | It promises one thread at a time | None |

## Suspicions that were wrong

- A starved worker that is alone on its machine, and pauses for 5.8 s of every 6, never reaches the 10 s timeout. The simulated cluster still recovers without it after 13.1 s.
- A promotion's held records alias the reused frame buffer. `IncomingMove` copies them first.
- Moving a huge entry releases its old pages. The undo log and the snapshot have read them before, within the same write section.
- A direct fetch could skip SASL re-authentication or ignore a quota. It starts the first and records the second itself.
- A waiting query could use a confirmation from before its arrival. The lease is confirmed after the wait, by a reading that followed the query's start.
- Prefetched batches could serve another plan. They are used only if the split numbers and every field of their start positions, but the regain offset, equal the attempt's.

## Changed tests

| Test | Change | Judgment |
|---|---|---|
| `BackupPlannerTest` | 4 holders instead of 8. A survivor's share may reach 1.275 times the mean instead of 1.15 | Follows the design. The uneven load after a loss is the price of fewer messages |
| Simulation, L3 | Accepts a superseded lease on a worker whose clock has stopped since it requested that lease | Follows L11. Its answers are still checked |
| `LinkKindTest`, `RoundsTest`, `DataflowFlowControlTest` | Rounds of 16 messages instead of 10, on their own clock | Follow the design, and now also bound the delay of all hops |
| `ArrivingKeyGroupTest` | 50 queries instead of 10,000, with a bound of under three checks for each | No longer covered a pipeline that pauses the socket's reads. It now has both sizes |
| `WorkerRestoreTest`, `PagedReadTest`, `CheckpointFormatTest`, `WaitReasonScenarioTest`, `BadInputIT`, `StockClientsIT`, `KafkaSinkIT` | New requests, cursors, versions or waits | As strict or stricter |
| `WitnessScenarioTest` | The case without a client witness has 3 workers instead of 1 | It now has both |

## Recorded runs

After the fixes, simulation seeds 20000 to 20999 pass. The recorder ran as in the first audit, on a shared machine, so times are noisy.

| Seed | Settings | Faults | Answers | Below a discarded replicated checkpoint | Greatest staleness beyond `lag_ms` | Longest refusal with a limit of 5 s |
|---|---|---|---|---|---|---|
| 7400 | Gateways and the shared thread; only the fixes of the prefetch and of starvation | 31 | 607,009 | 10,598 | 473 ms | 11.4 s |
| 7401 | Defaults; all fixes but that of joins | 26 | 472,333 | 2,875 | 422 ms | 7.2 s |
| 7402 | `recovery.majority-eviction-timeout: 3s` | 25 | 469,636 | 1,589 | 465 ms | 4.3 s |

No run lost data, repeated an event, got an answer from a deposed owner or had one below the durable checkpoint. All three fail the recorder:

- **R2.** Every answer below a discarded checkpoint came from an attempt that logged `catch_up_stalled`, with a `lag_ms` of 6.6 to 28 s.
- **S3.** The long refusals are the wait for a paused owner and its paused backup.
- In seed 7401, both paused workers exited on SIGHUP after 7 s, which shortened that wait. The shell that had started the recorder ended in that second and orphaned their process group.
  A stopped Python process got the same signal in the same way. The run was not repeated.

After the last fix (06e0de4), two more seeds ran with the defaults. Seed 7501 passed, with 24 faults and 487,727 answers. Seed 7502, with 25 faults and 475,915 answers, failed only
on the S3 wait: 10.2 s against the limit of 5 s.

## What remains

- Beyond the design's S3, the leader waits 10 s for a paused worker on a starved machine, and before a job's first replicated checkpoint. A worker that is alone on its machine counts as starved by its own stalls.
- The first audit's limit of `lag_ms` between a paused and a running machine is narrower, but remains. An exact conversion needs each message to name the reading on which its offset is based.
- The simulation has no shared thread and no deferred reads. Only unit tests, `SharedThreadTest` and real clusters cover them.
