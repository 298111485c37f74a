# The key shuffle

## Problem

At 200 workers a mesh has 40,000 channels of 10 records/s each, and at 1,000 a million. A message costs far more than
its bytes, so records, credit, barriers and catch-up markers all have to be combined. The same code must also move
about a million records per second and worker when there are only four workers.

## Decisions

**Channels join workers, not tasks.** Task-to-task channels would save two copies of each record, but multiply barriers,
credit and partly filled batches by the product of the task counts, and a relay would need separate alignment code. We
use one `Router` class (merge, align, split) on the sender, the relay and the owner. Mesh and two-hop differ only in
`Topology`. The price is the exchange thread's CPU; `throughput.md` has its measured share.

**Credit is checked when a record is appended, not when a message is sent.** There is then no send queue in which a
barrier could wait, and one number bounds everything in flight on a channel. A receiver simply does not consume an input
that is blocked at a barrier, so there is no resume message either.

**Credit is an absolute limit that can be lowered.** With increments, a worker that suddenly becomes slow would still
receive the whole window that it granted while it was fast: 4 MiB is 16 s of one worker's input at 2,000 records/s.

**The window follows measured capacity.** The keyed tasks' own rate is not enough: behind one slow owner a relay drains as
slowly as that owner, although its own tasks are fast. So each router also measures what it moves while it is short of
credit. A period with no transfer at all is ignored, or the wait for a restore would close the windows just before the
replay needs them.

**The grid position comes from key groups.** Options considered, on paper:

| Position | Load of relays | After the loss of one worker |
|---|---|---|
| Index in the assignment | even | every later worker shifts, so thousands of TLS handshakes fall into the recovery |
| Hash of the incarnation | uneven, as in consistent hashing | stable |
| Middle of the largest key group range (chosen) | even | at most 2√N new connections in the cluster (`TwoHopTopologyTest`) |

## Mistakes

- The output quota first paused only the local sources. A worker that read no partition then buffered without limit during a
  storage outage: 1,028,890 bytes against a quota of 102,400 in `boundsTheOutputOfAWorkerThatReadsNoPartition`. Stopping its
  keyed tasks instead would deadlock, because the barrier that frees the quota is behind the records. A flag on credit messages
  now pauses the sources of all workers while the records in flight drain.
- Forwarding idleness through a keyed stage is wrong. Its tasks become active one by one, and the first would advance the next
  stage's watermark past the timer output of the others, which would be dropped as late. Such a stage is never idle. The cost: a
  two-input stage waits for an upstream stage whose sources are all idle.

## Evidence that the tests can fail

Each mutation was compiled by itself and run against the `Dataflow*Test` classes.

| Mutation | Invariant | A test that failed |
|---|---|---|
| Accept frames of an older attempt | B1 | `appliesEachEventOnceAcrossAbortsResetsAndRescaling` |
| Drop frames of a newer attempt | B1 | the same |
| Continue a link on a new connection | B1 | At first none: with small windows, the lost frames exhausted the credit. `failsTheAttemptWhenAConnectionIsLost` now uses large windows and fails |
| Do not block an input at its barrier | B2 | `snapshotReflectsExactlyTheEventsBeforeTheBarrier` |
| Route without credit | B3 | `leavesTheBacklogInTheSourceWhileOneWorkerIsPaused` |
| Forward the first catch-up marker; do not resample end offsets | R2 | `reportsNoCatchUpUntilEverySourceHasPassedItsEndOffsets` |
| Drop the output of an aborted checkpoint | exactly-once output | `appliesEachEventOnceAcrossAbortsResetsAndRescaling` |
| Forward a watermark before its timers fire | no late timer output | `deliversTimerOutputBeforeTheWatermarkUnderBackpressure` |

Jazzer ran 2.0 million inputs against the frame decoder and found nothing.

## Copies and hand-overs

Shares of profiled `dense` drains on a loaded machine, one run each. Other changes landed in between, so only the shares of the named
methods are comparable.

| Change | Before | After |
|---|---|---|
| A keyed task gets partly filled batches at most every 2 ms; a full batch is handed over instead of copied; batches from 1 KiB are pooled. Not measured separately | Flush copies 0.6%; every batch under 32 KiB allocated | Neither appears in the CPU or the allocation profile; parking and unparking 0.6% |
| Parallel decoding continues only while the source thread has 70% of a core (`DecodeDemand`) | Its copy 1.7% | None in a drain |
| The replay buffer packs headers (`BatchPacker`); a loop over synthetic records | 108 bytes and 11-14 ns per record | 77 bytes and 27-29 ns; unpacking 23-24 ns |

The first 3 s of a backlog are still decoded in parallel, so a recovery behaves as before. Packing trades under 1% of the CPU for about 30 MB
per `dense` worker.

**The exchange thread itself gained little:** 215 ns per scan before and 180 after, within the noise between runs. Routing twice is a third of
it, and TCP most of the rest.

- Touching every cache line of a batch before routing it did not help: routing cost 2.4 times the `writev` calls without it, and 2.3 with it.
- Not built: sources that split records by keyed task, so that routers forward whole batches. I estimate a gain of 2% of a drain. It needs
  a batch per task of the whole cluster in every source, so it suits only small meshes.
