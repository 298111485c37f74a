# Held events

## Problem

In 0.1.0 an exception of a keyed function failed the attempt. The replay met the same event, so all keys were refused and no checkpoint completed until a new jar ran.
A key group at 1 GiB did the same. A function that looped got its worker evicted, and then stopped the next one.

## Where a held event lives

| Option | Why not |
|---|---|
| A hidden list state | Adds a field to every key's entry, changes the layout of stored blocks, and cannot drop its first element |
| A queue beside the store, saved with the output | Needs its own deltas, rollback and move, and again for replication |
| **A fourth kind of entry in the key group** | Chosen. Snapshots, undo and moves treat it like a map entry. An ordinary event tests one field of its key group for null |

Each event carries its payload's schema. That about doubles a small event, but needs no table of schemas whose life spans upgrades.

A first design queued due timers between the events. That is wrong when a held event deletes a timer that became due meanwhile, as a scan does with an "overdue" alert.
Held timers are therefore a set, from which a replayed event deletes, and they fire when the next held event's watermark has passed them.
`HeldKeysModelTest` compares each key's state and output sequence with a run without failures.

The next stage has no right answer: its keys are unknown until the event succeeds. Either its watermark waits, or its windows close incomplete and the
replayed output is late. Waiting costs time but no result, so it is the default. The simulation then showed that the next stage's `lag_ms` was too low after a restore,
so the header also stores up to when the input had been read.

## Calls that never return

| Option | Cost |
|---|---|
| Restart the worker, and tell the next attempt which event to skip | A rollback for each such event, a list in the Raft log, and a supervisor that restarts processes |
| Run every call on another thread | Two thread switches per batch or event |
| **Abandon the thread** | Chosen. Two plain stores and a load per call. The thread may burn a core |

A call writes only to buffers until it commits, so the new thread takes new buffers and the old one is fenced at its commit. The fence needs no atomic instruction on the
caller's side, because the supervisor waits a second and makes a handshake between cancelling and taking over. Lowering the abandoned thread's priority was not done: with
SerialGC, a thread that is not scheduled delays every safepoint.

The first version exempted every call from the detection of hung workers. A worker on which all calls hang, such as one with a dead mount, would then have held key after key. Now the
second call in a row that hangs counts against the worker.

## The key group limit

With one limit, the key that filled a key group made all its neighbours fail. Only large keys now stop at 1 GiB. The check also had to move before the growth of a list:
it grows by half, so the old check let an entry reach 1.5 GiB.

## Cost for an ordinary event

`KeyedOperatorBenchmark.applyEvent` with 15,000 keys, in nanoseconds, run alternately on 4 cores of a heavily loaded machine:

| Workload | 0.1.0 | With held events |
|---|---|---|
| `PARCELS` | 394, 433, 414 | 421, 420, 466 |
| `COUNTERS` | 187, 228, 241 | 211, 214, 211 |

The runs of one version differ by up to 29%, so a cost under about 10% would not show. `COUNTERS` allocates 128 bytes per event in both. One pair of runs
suggested that `PARCELS` allocated 80 bytes more, but that varies from JVM to JVM: 209 to 321 bytes before, and 241 to 321 now.

## 100,000 keys that fail at once

Healthy keys were reported to lag by 10-37 s when a whole cluster, with Kafka and 11,000 events/s of load, shared two cores. On two cores of the development machine the greatest lag was 0.7 s.
One core reproduced it. All figures are from a busy machine.

The first guess, that the held path is slow in itself, was mostly wrong. In a fresh JVM with 100,000 keys (thread CPU time, three alternating runs):

| µs per key | Before | Without the unused exception message and stack trace, and with a cheaper retry order |
|---|---|---|
| Holding a key | 14.0-15.1 | 12.7-13.7 |
| Appending an event | 2.9-3.5 | 2.6-2.7 |
| A failing retry | 4.5-5.3 | 3.5-4.1 |

In a profile on two cores, retries had 40 of a keyed task's 144 samples, and each also rewrites a header for the snapshot and the backup. So after 1,000 failures in a row, retries get a hundredth of the time instead of a tenth.
The cost: one key that has recovered among many that have not waits up to ten times longer for its turn.

Both changes together took the greatest lag on one core from 29 s to 24 s, in one run each, with other changes of 0.2.0 included. That is no fix. The keyed task gets 5% of that core, as does each JVM's optimizing compiler,
which is never idle, so the failure path probably runs uncompiled. Profiles or code that are compiled ahead of time are the next thing to try.

A second profile on one core, over 25 s from the failure: the optimizing compilers of all JVMs had 26% of the core, and the three keyed tasks 16%, with which they kept up with about a third of the input.
The tasks' profile is flat: the job's own call 11%, the two stored entries 21%, the ID's digest 10% and the sorted indexes 9%. One run each, on a heavily loaded machine:

| Coordinator's and workers' JVM options | Greatest lag in 30 s | At the end |
|---|---|---|
| Default | 23 s | Still rising |
| The compiler options of `small-worker.jvm` | 12 s | 1.8 s |
| The same, and compiler threads at nice 7 | 30 s | Still rising. It lagged by 2 s before the failure |

So the compiler is needed sooner, not less. `keyflow local` did not use `small-worker.jvm` on two cores, although `bin/keyflow worker` does, and now does too. The lag on one core is halved, not removed,
and listing the 100,000 keys there takes 39 s. A cache whose training includes held events has not been tried.
