# What the fixes of 0.3.1 cost

`keyflow bench --profile dense --fault lose-machine`, alternately on ed64f5b8 and 43bef1ae, three runs each, on an otherwise idle machine with 32 cores. All six runs were valid.

| | 0.3.0 | 43bef1ae |
|---|---|---|
| Recovery time, s | 0.38, 0.56, 0.46 | 0.53, 0.52, 0.47 |
| Until every key is answered, s | 0.50, 0.58, 0.56 | 0.57, 0.56, 0.51 |
| CPU of the workers, cores | 4.8, 5.2, 5.1 | 4.9, 4.7, 6.7 |
| Query p99, ms | 2.0, 3.2, 3.1 | 2.6, 2.4, none |
| Scan to queryable, p99, ms | 29, 28, 30 | 29, 28, none |

The medians lie within the ranges of 0.3.0, so three runs show no cost. The last run reported no percentiles for its steady state, and its 6.7 cores are unexplained.

43bef1ae lacks the fixes of bugs 171, 178, 179, 191 and 192. Those of 178 and 179 touch the recovery, and were not timed.
Nor were Nexmark's event-time queries, whose first watermark now takes 20 s, or the decompression of cached cold records.

## Tests that changed with a promise

Independent testers (models) compared each changed test with its former version. These check less than before:

| Test | Change |
|---|---|
| `DataflowTimerRecoveryTest` | No longer expects expiry while the state is full, or punctual timers behind a held key. Both were bugs (180, 181) |
| `SplitWatermarkTest`, `DataflowLatenessTest` | No longer expect a backfill's watermark after 1 s or 10,000 events (183). One case's wrong last record is now followed by a correct one |
| `TimerGateTest` | Its two cases of asynchronous calls left with the code, and have no direct successor |
| `RejectedRecordStoreTest` | No longer checks the order of the records after a lost log |
| `DeploymentTest` | Three cases wait for the new job to serve, or let it complete barriers, because `DEPLOYED` now needs a saved checkpoint (192) |
| `RandomSimulation` | `source.max-timer-delay` is 3 s or unlimited, and no longer the former default of 30 s |
| `UndoSpillScenarioTest` | After the stalled rollback, the exact state is required only on a larger worker. On the small ones it is an expected failure, [bug 260](bugs/bug-260-drifting-partitions-fill-state.md) |
