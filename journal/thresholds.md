# Thresholds of the heuristics

The manual describes the model of each mechanism. These are its constants and special cases as of commit 323eed23, with the reasons that were recorded for them. The code decides where they differ.

## The coordinator

### Members

A member has a name that is never reused, such as `coordinator-3`, and the ID of its disk. A node with an empty disk asks its peers which member has its address.
The leader [changes](../docs/operations.md#changing-the-coordinators) one member at a time. Each phase is in the log, so a new leader continues, and repeats that phase's wait.

| Phase | Ends when |
|---|---|
| `ADDING` | Every worker reaches the member. It has then followed the log without a vote, has received its vote in Raft by joint consensus, and has waited for one lease since its start |
| `PROMOTED`: its grants count | A majority of the previous voters has applied that, and their longest lease has [expired](../docs/leases.md) |

A starting member may have lost votes and acknowledgements with its disk. It learns their bounds from `n - majority + 1` peers of each set of `n` voters that is current or pending.
A peer whose disk is known to be new counts only if all peers reply. If some do not, two further rules keep them from completing a quorum with what was lost:

### When ownership changes

| Event | Reaction |
|---|---|
| First start, or no worker survives | Starts when `initial-worker-count` workers have joined, or 30 s after the last join if there are fewer. With more than half of them, a job that has run before expects at most as many workers as its latest snapshot had: it waits 1 s if it has those, and otherwise 0.6 s for each percent that is missing, from 3 to 30 s. Without that setting, 3 s after the last join. |
| A worker is [suspected](../docs/failure-detection.md) | The other workers [prepare the next attempt](../docs/failure-detection.md#preparing-the-next-attempt). Nothing is committed. |
| It is [due for eviction](../docs/failure-detection.md#the-eviction-table) | Starts without every suspected worker. Queries resume when the lost leases have expired, or at once if a worker on the same machine proves that the process has ended. |
| A task fails, other than for a [failing event](../docs/failing-events.md) | Restarts at once, then after 1, 2, 4, ... up to 30 s. A checkpoint of a caught-up attempt resets the delay. |
| A shuffle connection breaks | Restarts once every worker has sent another heartbeat. |
| `keyflow drain`, SIGTERM, a new source partition, a worker that loses or regains a source | A handoff. |
| A worker joins | A handoff, once no worker has joined for 3 s. A worker that is lost repeatedly waits twice as long each time, up to 30 s. |

### Replicated checkpoints

Every `checkpoint.replication-interval` (250 ms), a barrier takes a checkpoint whose changes go to [backups](../docs/backups.md) in other workers' memory. Some are also
uploaded to the checkpoint log and become **durable**; later barriers pass meanwhile.

One barrier is in flight at a time, and barriers take at most half of the time. One that is not uploaded is skipped when a worker is suspected, or when it takes more than
three times as long as the previous one and more than 1 s. While the job needs more than 2 s to read its waiting input, the interval grows to that time, up to `checkpoint.interval`,
unless backups are being seeded. It stays below a third of the time in which the busiest task fills its undo log. Replication needs no store, also under a new leader.

An uploaded barrier is replicated first, so a durable checkpoint does not leave the backups behind. If they have not confirmed 5 s after the last upload, it becomes durable without them.

A job is **idle** once every key group has a backup and no record or timer has changed anything for 3 s. It then takes only its snapshots, or a replicated one every 15 s if those are rarer.
Barriers resume within about a second of the next record.

| A recovery restores | If | Lost key groups go to |
|---|---|---|
| The latest replicated checkpoint | It is not older than the durable one, the survivors hold every key group and all unsaved output, and the key groups fit their capacity | Their backups, without a request to the store |
| The latest durable checkpoint | Otherwise; after a worker has reported a missing copy; or after an out-of-memory failure, if a standby can help | Their surviving backups. The rest goes to the least loaded workers, from the store |

An upload continues across a recovery that restores its checkpoint or a later one, unless the lost worker had not finished its part. Then the next one starts 750 ms after the recovery,
or at once if nothing has been saved for two intervals.

### Backups

A key group's first backup goes to the first of these that has room: a worker in another `node.zone`, on another `worker.machine`, on another machine but draining, on another machine but recently failed, or on the same machine.
Further ones follow once all key groups have had their turn, each on yet another machine. Within each choice, the owner's [partner machines](../docs/backups.md#losing-two-machines) come first.
A holder has failed if that owner found it unreachable, too slow or full. It is then avoided for 1 minute, doubling up to 30. A worker's key groups
are spread over up to eight holders on different machines, or four above 24 workers, because each holder costs two messages per barrier. Further backups add up to half as many. The worker's unsaved output has as many holders as a key group.

Key groups stay unprotected if no holder works and has [memory](../docs/monitoring.md#memory) for them, and the wait reason `BACKUP_UNAVAILABLE` then names them. A backup moves only if its holder is lost, drained, failed or full,
if a better one appears, to reach a partner machine while nothing else is being seeded, or to balance the holders after a join. The old holder stays until a checkpoint lists the new one. After a loss, a rebalancing waits for the new backups, for up to 60 s.

| In the status | Gauge `keyflow_cluster_...` | Meaning |
|---|---|---|
| `replicated_checkpoint_id`, `replicated_checkpoint_age_ms` | `replicated_checkpoint_id`, `replicated_checkpoint_age_seconds` | The latest one. In an idle job, its age counts from the workers' last report that nothing has changed. `completed_checkpoint_id` is the latest durable one |
| `unprotected_key_group_count` | `unprotected_key_groups` | The loss of their owner's machine causes a recovery from the store. If the job has one machine, any backup counts |
| `underprotected_key_group_count` | `underprotected_key_groups` | Those with fewer backups than `checkpoint.backup-count`. `keyflow wait` and `/readyz` wait for as many as the machines allow |
| `skipped_replication_count` | `skipped_replications` | Since this leader's election |
| `restored_checkpoint_kind` | | `REPLICATED` or `DURABLE`; also in `recoveries` and in the event `attempt_started` |

### The checkpoint log

Every `checkpoint.save-interval` (1 s), a barrier's changes and output become an **entry** in the store, also without backups. Every `checkpoint.interval` (10 s), and after at most 100 entries, the workers take a **snapshot** at
the barrier of an additional entry. Its uploads start at random times, and are paced to end within a third of the interval, at most 4 s. Later entries are saved meanwhile, and those after its completion build on it.
If the save interval is not the shorter one, there are no entries, and each snapshot is the durable checkpoint.

Up to 15 workers are **writers**, and fewer if the save interval is under a second. The others send them their parts. So an entry takes at most 16 writes, and the log at most 32 a second, however often checkpoints are requested.
A worker writes its part itself if that exceeds 8 MiB, or its share of a writer's 32 MiB.

| Event | Result |
|---|---|
| A writer fails, or has made no progress for 1.5 s and three times as long as the last entry took | The entry is aborted once no other writer progresses. That worker writes no entry for a minute, and is not evicted for this |
| A worker that writes its own large part stalls | The store's client repeats the request. Only `checkpoint.timeout` ends the wait |
| A worker is lost before it has stored its part | The others finish theirs, unless they make no progress for 10 s. Then the entry is aborted |
| A handoff is ready | It waits for at most 3 s after the entry's alignment, and then switches while the upload continues |
| A worker's part twice reaches no writer | It writes its own objects for a minute |
| The store is slow or down | Entries become rarer and larger. Replicated checkpoints continue |
| A snapshot fails | The log grows, and the snapshot is repeated. A worker that alone fails two is removed |
| The job has a backlog of over 2 s | Entries become as rare as replicated checkpoints |
| Three entries wait for a slow sink | The time between entries is at least twice that of a publication, until the sink has caught up |
| Nothing has changed for 3 s | There are no entries, and each snapshot writes only its manifest, which saves the job's time and checks that the cluster still owns the store. New output resumes them within 200 ms, and any other change within 2 s |
| An outage of a sink has retained 600 entries, and 100 more for each retained snapshot | Only the barriers of snapshots are saved, until the sink has caught up |

### Deployments

| Phase | Work |
|---|---|
| `LOADING` | The leader stores the jar, loads it, probes new sinks and reference tables, lists changed sources' splits and compares the jobs. `--check` ends here, as `CHECKED` |
| `SWITCHING` | After any handoff, the old job takes one more replicated checkpoint, also without backups. The checks are repeated for it, and one log entry starts the new job from it |
| `STARTING` | Workers keep their key groups and backups, roll back to that barrier and repeat the old job's input and timers. With `source.serve-while-behind`, they wait for no further backlog. Then the deployment is `DEPLOYED`, or `REPLACED` if a later one came first |

A worker gives each job its own class loader, tasks, source readers and reference tables (`JobRuntime`), so it needs heap for the tables of both jobs. The **warm-up** processes up to 50,000 recent records
for at most 2 s (or `worker.warm-up-duration`), with a quarter of a core per task, and then reads each view. It shares the heap with the running job, so a task makes no further call after an `OutOfMemoryError`. Its state starts empty, and all results are discarded. It refuses the job if:

- a call exceeds `worker.function-timeout` or the heap, a class cannot be linked, or a source is unreachable;
- the job retains over half of the worker's free heap, or all workers stop before one has passed;
- a reference table cannot be loaded, also with `--skip-warm-up`;
- a source fails for, or the job rejects, nine tenths of the records, and at least 10;
- a stage or a view fails for every key, and at least 3.

### Unhealthy workers

| Symptom | Test | Removal |
|---|---|---|
| Hung | A task has ended neither a step nor a source record, or a second call of the job's code in a row [does not return](../docs/failing-events.md#functions-that-do-not-return). Half of the timeout suffices if its thread is suspended or blocked inside a write, which refuses reads of that key group. | Eviction, with a rollback |
| Unreachable | It has the most broken links to other workers. If it reaches those of its own machine, and is their gateway or they have broken links too, the whole machine is removed. | Eviction, with one rollback |
| Without a lease | It has reached no majority of the coordinators for 2 s, while another worker has a lease. | Eviction of all such workers, with one rollback. Without the store, one machine at a time |
| Cut off from the store | It alone has failed a checkpoint, and fails or delays the next. | Eviction, with a rollback |
| Slow | It takes 4 times the median time per record, its tasks are at least 30% busy, and no key has 30% of its records. Or its process is stalled several times a second, unlike most others. | A handoff; eviction if the job still lags by 1 s after 15 s |

A saturated machine also makes a healthy worker look slow. So 5 s suffice only if the job had kept up before and more input does not
explain the change. After a cold start, a recovery or a burst, the worker must be slow for 30 s. If the job also has a backlog, the workers on its machine
must get less than a quarter of its processors, or it must use 4 times the median CPU time per record.
After 90 s, it suffices that it does not wait for cores and they use at most 90% of the processors; or that they use at most 65%, and at most a tenth of all workers were slow at once.

One fault is handled at a time. A removal that needs the durable checkpoint waits while the leader cannot reach the store. It is `QUARANTINED` for
60 s, and twice as long after each repetition; restarting the process ends that. If the symptom reappears on a worker
that inherited the data, the coordinator reports it and waits 60 s, 120 s and so on before each further removal. A slow
cluster, a source outage and a store outage remove nobody. A joining worker whose handoff keeps failing is quarantined
too, so that it does not delay other moves. A machine whose first join after a quarantine fails is quarantined again as a whole.
The standbys of one machine join together, and wait for each other for at most ten times `recovery.join-delay`.

### Degraded machines

| Its workers measure | Limit |
|---|---|
| The time in which a query would wait over 100 ms for the process to run (`keyflow_worker_query_stall_seconds_total`) | 1% |
| The time for which a query thread has work but no core | 40% |
| Wake-ups that wait over 20 ms for a core | 25% |
| CPU time that the hypervisor withholds, if a wake-up is late too or the job lags | 44% |
| The time for which their threads wait for a neighbor process or a cgroup's quota, if they are busy and the job lags | 30% |
| The share of its workers that are slow, as defined above | Half |

Bursts with up to 20 s between them count together. The wait reason `DEGRADED_MACHINE` names the machine until it has recovered.

| When | Effect | Event |
|---|---|---|
| It has been late for a total of 5 s (`recovery.unhealthy-timeout`) | Its splits and backups move, so its gateway forwards only its own keys' records | `machine_degraded` |
| It is still late after 15 s, or has been late for 2 s while its hypervisor withheld 55% of its CPU time | One handoff drains it, with any other such machines. Most machines must remain, and use at most 70% of their memory capacity and CPU time | `worker_quarantined` |
| The others use over 85% of that memory, or of that CPU time (70% in a backlog) for 15 s, or are no longer the majority | It gets key groups again, but no splits | `machine_needed` |
| It has not been late for 60 s (`recovery.quarantine-duration`) | It is healthy. If it is drained, its workers spend the last 30 s under a **probing load** of a member's mean CPU time. A failure under that load doubles the 60 s | `machine_recovered` |

Lag from a held event or an unreachable split is no backlog. A late second does not count if the workers use twice the median CPU time per record, as compilers do, or if the job lags and has more input or they use over 65% of the processors. It does once one of them has stalled for about half a second, and at those 55%.
While a late machine is [starved](../docs/failure-detection.md), its broken links and missing leases get 10 s more, and the cluster stays `RUNNING` through its stalls of up to 1 s.
It is evicted, with a rollback, only if its handoff has not succeeded after 60 s and the job lags, or after five times as long if that would need the checkpoint store. A new leader keeps drained machines out.

### Partial connectivity

Coordinators probe each source, each sink and the checkpoint store every 2 s. Workers probe the sources at start-up and while any of them
cannot read. A Kafka probe requests an offset from each broker that leads a partition, and a store probe requests the size of the latest manifest.
Only a difference between nodes moves anything: a common outage or an offline partition does not.

| Fault | Reaction |
|---|---|
| A worker's probes and reads fail for 5 s, while another worker's probes succeed | A handoff takes its splits of that source. It keeps its key groups, and status reports `UNHEALTHY_WORKER`. |
| Its probes succeed again for 5 s, twice as long after each repetition | A handoff balances the splits again. |
| The leader cannot reach a member for 0.45 s, while a follower gets its heartbeats | The leader transfers its leadership. The followers renew the lease meanwhile, and the job does not roll back. |
| The leader misses a joining worker, a source, a sink or the store for 5 s, while a follower reaches it | The same. |
| No coordinator reaches every member | The leader evicts those that it misses after 10 s. Until then, those that reach a majority answer queries. |

A transfer goes only to a coordinator that reaches more, in this order: most of the members; sources, sinks and the store; members; joining workers.
The 0.45 s grow to about 5 s after repeated transfers, while the job is not serving and after a stall of the leader. Status reports `UNHEALTHY_COORDINATOR` for each coordinator
that has missed for 5 s what another reaches.

### Assignment

About every 5 s, each worker reports the records and the state size of each key group, and the records of each split. A worker's **load** is
the records per second that it processes and reads, averaged over about 25 s. A read counts less if the job takes over 20 µs per record.
Plans use counts instead of loads at a start, in a new leader's first seconds, and while no worker handles 1,000 records/s or is busy half of the time.

A plan spreads each source's splits by load, places very large or hot key groups singly, and evens out the workers with contiguous ranges of the other
key groups. It aims at no more than 1.25 times an even share of the state, and 75% of a worker's [capacity](../docs/monitoring.md#memory), which it never exceeds.

| Occasion | What moves |
|---|---|
| A worker is drained, or lost together with a backup | Its share goes to about eight of the least loaded workers, which restore it in parallel. The others give up no key group. A share that is read from the store has fewer successors in a large cluster, to save requests: two at 64 workers and one above. |
| Workers restart with their disks | Each gets the key groups that its disk has. Of several such disks, the most recent one is preferred, up to an even share. |
| Over 16 workers restart without them, and their number changes by at most a tenth | Each takes one whole previous share, so that it reads the objects of one worker. |
| A worker replaces it | It gets exactly that share, unless another plan is over 10% better. |
| A worker joins | Splits and ranges of the most loaded workers, shortest ranges first. One handoff adds the machines of about 64 workers at most. |
| A worker is short of CPU time or memory, and 25% above its share of load or 10% above its aim for state, for 30 s | Its excess goes to a few of the least loaded workers, if that lowers it by 15% or to 1.25 times the mean load, and raises no other as far. Heavy key groups move singly where ranges would stay uneven. One [handoff](../docs/handoff.md) relieves at most four workers. The last of a series doubles the 30 s, up to 16 min, until the cluster has been stable. |

| State | Meaning |
|---|---|
| `MEASURING` | Not every worker has reported on the present assignment. |
| `LOW_LOAD`, `BALANCED` | Nothing needs to move, whatever the ratios are. |
| `OBSERVING`, `REBALANCING` | A worker is above its share; the handoff is not due yet, or is due. |
| `INDIVISIBLE` | A worker has over 1.25 times the mean load or too much state, and no move would help. Spread the hot key or partition in the producer, or add workers if all are nearly full. |

## Handoffs

### Steps

| Phase in the log | Workers | Queries for a moving key |
|---|---|---|
| `PREPARING` | The old owner seeds each future owner [as it seeds a backup](../docs/backups.md#on-the-workers), at four times the rate, and then sends it the changes of every barrier. It also seeds the future backups. All connect the next epoch's channels. Those whose splits change probe that source | The old owner answers |
| `COMMITTED` | Sources send a barrier. At it, the old owner sends the last changes and the splits' positions, which promotes the future owner. Each task continues on the new channels | The old owner answers with the state at the barrier, and its `lag_ms` rises |
| `SWITCHED` | The log has the new assignment. The old owner stops answering and then tells the new owner | Redirected. A query that reaches the new owner before that message waits for it, for up to `query.max-queue-delay` |
| None | All new owners answer, a checkpoint from the barrier on is durable, and a later one is replicated. Old state and channels are freed, and a drained worker may exit | The new owner answers |

### Protection

| The key group's backup | Before the barrier | After it |
|---|---|---|
| Also suits the future owner | Nothing | The new owner continues the same copy, without a seed |
| Is the future owner, is too close to it, or leaves | The present owner seeds a future backup, which can be itself. The barrier waits until a checkpoint lists that copy | The new owner continues that copy, and the other is freed |

The barrier does not wait for a holder that has failed. After 15 s without progress of the backups, a join or rebalancing is cancelled and repeated, unless the job lags by 5 s (`recovery.unhealthy-timeout`). A handoff that removes an owner or adds splits proceeds. A key group for which no other worker has room moves unprotected, and the wait reason `BACKUP_UNAVAILABLE` names it.

### Failures

| Event | Result |
|---|---|
| While `PREPARING`, a copy fails, nothing progresses for 15 s, or a new reader cannot reach a source that the present one reaches | The handoff is cancelled and changes nothing. It is repeated after 1, 2, 4, ... up to 30 s. A joining worker that times out or fails twice is quarantined, and a machine that returns from a quarantine at its first failure |
| The old owner sends the new one nothing for 3 s, although the leader does not find it paused | While `PREPARING`, the handoff is cancelled. After the barrier, an ordinary recovery |
| A member is lost in any phase, or a joining worker after the barrier | An ordinary recovery. Key groups return to the workers that hold them at the restored checkpoint |
| While `PREPARING` a handoff in which no owner leaves, a machine that is not degraded is silent for 500 ms | The handoff is cancelled and repeated. That takes one more such machine for every 20, and for each earlier cancellation |
| The leader is lost | The next leader continues from the log, and sends the barrier again |
| The input has a backlog or is unreachable | No effect: the barrier does not wait for the input's end |
| The store is unreachable | Ownership switches. Once an upload has failed or stalled for 10 s, a later replicated checkpoint ends the handoff. A drained worker with unsaved output must keep running until the store is back, and so must those that leave with or after it, because they may hold its copy. That delays only rebalancing. Without backups, the handoff waits for the store, and no other starts |

Two cases use a new attempt instead, with a rollback: the job has refused queries for 10 s anyway and the move is required (a join is, only if memory is full), or a slow worker still makes the job lag
by a second after three times `recovery.unhealthy-timeout`. A degraded machine gets four times as long.

## Backups

Each key group has `checkpoint.backup-count` (1) **backups**: live copies in the memory of workers on as many other machines. Four times a second, a barrier takes a **replicated
checkpoint**, whose changes go to the backups. Every `checkpoint.save-interval` (1 s), the changes also go to the [checkpoint log](../docs/coordinator.md#the-checkpoint-log) in the store, and that barrier becomes a **durable checkpoint**.
Both kinds share one sequence of IDs, so those of durable checkpoints have gaps. Backups answer no queries.

| | Replicated | Durable |
|---|---|---|
| Complete when | Every worker and its backups have it, and the Raft log records that | Every object and the manifest are in the store, and the Raft log records that |
| Restored after | The loss of any workers that leaves one copy of each key group | The loss of an owner and all its backups, a stop, or a restart of all workers |
| A recovery | Survivors undo a fraction of a second, and backups become owners. It makes no store request | Survivors undo a second or two, and backups become owners. Only the key groups that have lost all copies are read from the store |

### Losing two machines

With `checkpoint.backup-count: 2`, the loss of any two machines needs no store, whether together or one after the other. That needs three machines, and memory for a third copy of the state. A job on a single machine uses other workers instead.

With one backup, only the loss of two **partner machines** needs the store. Each machine exchanges backups with four others of its size, or eight in a cluster of up to 24 workers.

These are counted in the planner's output for even loads (`DoubleLossPlacementTest`). A loss adds about a quarter to the load of each worker on the four partners, or up to 40% with two backups.

### On the workers

1. At a barrier, each keyed task encodes its changes since the previous one. A key group that the holder lacks is sent whole, as its **seed**, at a tenth of the worker's state per second, within 2 to 64 MiB/s.
2. `BackupSender` passes these blocks to the holders, and one holder for each backup also gets the worker's unpublished output.
3. When the holders have confirmed, the worker acknowledges the checkpoint to the leader, and names what each holder has.
4. `BackupHolder` applies the blocks once they are durable, so a copy can reach either kind of checkpoint without rolling back. It defers at most 8 MiB and 16 checkpoints for each owner, and nothing if its memory is short or there is no checkpoint log.
5. It keeps the deltas that it has applied earlier until they are saved, up to 128 MiB for each stage and unless its memory is short. A promoted key group continues the checkpoint log with them.

| Event | Result |
|---|---|
| A holder has not confirmed a checkpoint after 1 to 1.5 s, and receives less than 1 MiB/s | Checkpoints complete without that backup until it has caught up |
| The same after 3 s; or it is 16 checkpoints behind, or the connection closes | The owner connects again after 0.5 s, doubling up to 30 s, and sends new seeds. Its event log has `backup_interrupted`. After a timeout or two failures, the leader [replaces the holder](../docs/coordinator.md#backups) |
| No checkpoint completes, and 256 MiB of one owner's blocks wait on a holder | The same |
| A holder is [short of memory](../docs/monitoring.md#memory) | It logs a warning, drops its newest backups and refuses new ones until they fit. Input does not pause for a backup |
| An owner is lost while some of its key groups have no backup | The durable checkpoint is restored. Status reports such key groups in `unprotected_key_group_count` |
| A worker lacks a copy that the log lists | The next attempt starts at once, from the durable checkpoint |

## The data plane

### Threads

| Thread | Count per worker | Work |
|---|---|---|
| Source task | fixed, per source | Polls its splits, decodes, runs the stateless functions, encodes key and event |
| Keyed task | fixed, per stage | Applies records to the key groups `g` with `g % task count` equal to its index, and fires timers |

A source task with a backlog uses the share of the tasks that have none to decode several polls in parallel, and commits
the results in order. So one hot partition can use several cores, and two on a worker that has only two. After 3 s it continues only if its own thread, and not
credit or a shortage of cores, limits it.

A worker with at most 3 cores that is neither in a mesh nor a gateway saves wake-ups by running its lightly loaded tasks on the exchange thread. A task uses its own thread during a recovery,
a handoff or a backlog, and for 5 s after a step of 50 ms or a load of over an eighth of a core. If a step hangs, the exchange continues on a new thread within 250 ms.

### Routers

| Element | Rule in every router |
|---|---|
| Record | Moves only while its output has credit. Records of one source partition and key stay in order |
| Barrier | Blocks its input until all inputs have delivered it, and is then forwarded once. A higher barrier, a later trigger or an abort resumes the inputs |
| Time up to which input was read | The minimum over all inputs |
| Offsets of the splits, for [`after`](../docs/querying.md#reads-that-wait) | Each split's minimum over the inputs that have it. Sent only to outputs that request them, with their credit. Messages with nothing else have a `shuffle.message-budget` of their own |

### Topologies

| `shuffle.exchange` | Connections per worker | Messages per worker and barrier | Network hops |
|---|---|---|---|
| `mesh` | N − 1 | N − 1 | 1 |
| `two-hop` | about 2√N, and √N spare ones | about 2√N | 2 |
| `gateway` | 1; a gateway has one per machine and per local worker. As many again are spare | 1, or one per connection | 1, and 2 within machines |
| `auto` (default) | `mesh` up to 24 workers. Then `gateway` if it needs at most half the messages of `two-hop`, as with 8 workers per machine | | |

In the gateway exchange, a record goes to a gateway on its machine (`worker.machine`), from there to a gateway on its owner's machine, and then to the owner.
A machine's first workers by name are its gateways, one per 8 keyed tasks or per 8 cores, whichever gives fewer. The loss of a machine needs no new connection, and that of a worker only spare ones.

### Flow control

- Each router and each stage's tasks accept at most `shuffle.buffer-size`, divided among their inputs, three quarters of it by their recent traffic, so memory does
  not grow with the worker count. A channel can exceed its share by one record, and a source's channel by one poll.
  The rest of a backlog stays in the source.
- Credit is granted before the cost of a record is known. A worker whose records fill its output buffer, or delay a barrier by 8 s, has the leader shorten the queues of all workers.
  If queued records delay a barrier by 15 s, or their output reaches a third of the heap, a new attempt returns them to the source.
- A poll ends after 16 MiB of output, and its remaining records are read again.
- They also accept no more than they can pass on in `shuffle.buffer-time`, so a barrier reaches a slow worker quickly.
  A channel gets only about a second of its recent traffic as credit, which doubles with each round trip of a burst. Records that are already queued when they become slow still delay the next barrier.
- Full batches (60 KiB), barriers, catch-up markers and the progress that ends a recovery are sent at once. Partly filled batches and watermarks share
  `shuffle.message-budget`. Under steady load a record waits, per hop, at most `connections / budget` seconds.
  A keyed task gets partly filled batches at most every `1 / budget` seconds, within 2 to 10 ms, and every 10 ms in a worker with many connections.
- The gateway exchange instead works in rounds of `16 / budget` seconds, 32 ms by default and proportionally more above 25 machines. Kafka fetches end just before a round, and the three hops follow
  within two thirds of it. A batch that misses its hop waits for the next round. Rounds follow a clock on which the workers agree through their messages, not the wall clock.
  Outside barriers, recoveries, handoffs and backlogs, a gateway reads its connections only when it has to send.
- Credit travels with data, and gets its own message only when a sender has used half its window.
- Sink records and rejected records wait in memory until a durable checkpoint contains them. At half of
  `shuffle.output-buffer-size` a worker requests an early checkpoint. At the limit, all sources upstream of it pause.

### Time and catch-up

| Clock | Origin | Travels | Saved in a checkpoint |
|---|---|---|---|
| Event time | The greatest [trusted](../docs/writing-jobs.md#wrong-clocks) event timestamp of each split, less the allowed disorder | Every `source.watermark-interval`, only in jobs that declare it | Per split and per stage |
| Job time, which stamps writes | The job time of the restored checkpoint or of the handoff's barrier, plus monotonic time | With the attempt's plan, and as the least of all workers on barriers | Per stage |
| Source time, by which keys expire | The job time up to which every split has been read | On barriers | Per stage |

A split is idle once its source has confirmed that it had no event for the idle timeout. Its position carries that time and the age of each pending jump,
so neither a handoff nor a recovery restarts them. A keyed task applies a watermark that leaves out
idle splits only after they have been found empty 1 s after its arrival, unless it had applied that watermark before a rollback whose replay has ended. Splits that are not assigned yet count as one idle split, which one worker confirms by listing the source.
A stage passes idleness on only if a later stage has other sources with event time. It then also sends the time before its first event-time timer, which limits all later watermarks.

Every source task knows a time up to which it has read its splits: the latest time at which the source reported an end that the task has since
passed. That time follows the records through the routers, which take the minimum, and a link converts it to the receiver's monotonic clock.
An answer's `lag_ms` is its age at the keyed task. So it covers the source, the shuffle and earlier stages, and it rises by itself when any of them is silent.
It travels with a batch at most every 10 ms, and by itself every 200 ms per link.

A source task keeps its batches since the durable checkpoint's barrier, up to `source.replay-buffer-size`, and after a rollback to any later barrier sends them
again without decoding. So it does with the batches of a lost worker's splits, if it has [read them ahead](../docs/failure-detection.md#preparing-the-next-attempt). Its first fetch overlaps with that replay. A worker without a split of some source reads up to 20,000 records of another worker's split
once and discards them, so that its connector and decoder are compiled before a recovery gives it one.

After a rollback, a source task sends its catch-up marker once it has the greatest offsets that any checkpoint had. That is at once, unless a fallback or an operator has restored
older state. Its replay marker follows once it has sent all that it had sent before, which needs no reply from the source. For a split that another task has read, and without `source.serve-while-behind`, it must instead pass an end that it has observed in this epoch. A keyed task passes that one on when its due timers have fired, and then answers for the keys that its rollbacks had changed (R4).
When all of a worker's tasks have the catch-up marker, `CatchUpGate` waits for the replay marker and a small lag, for at most a second.
Until then each worker reports whether its replay advances, and the leader ends the wait for the markers when none has for a second.

### Bad records and failing code

| Case | Result |
|---|---|
| A source record causes a `DecodeException` or exceeds `source.max-record-size` | Rejected |
| An event's key is null, invalid Unicode or over 65,535 bytes, or the encoded event or output record is over 16 MiB | Rejected, together with the other results of the same `flatMap` input |
| A decoder, a timestamp extractor or a function before the first stage throws anything else, or does not return | The record [blocks its partition, and may then be held](../docs/failing-events.md#source-records) |
| A keyed function, or a stateless function after it, throws or does not return | The event is [held with its key](../docs/failing-events.md) |

## Failure detection

### Evidence

A worker sends a heartbeat to every coordinator each 50 ms (`lease.renewal-interval`). After 2.5 intervals without one, each coordinator asks the worker's machine for a TCP connection
to `node.port` + 2, every 25 ms. The kernel answers such a **probe** even if the process is paused. Times count from the last heartbeat, without the coordinator's own stalls.
When a worker's machine is lost, the others on it that have been silent since that worker's first probe are suspected too, so one attempt evicts them all.

| The worker is | If | Suspected after | Its timeout |
|---|---|---|---|
| Starved | It is paused, and a third of its machine's workers, not just one of several, have reported stalls in the last 15 s, three in all. So is any paused worker before a starting job's first replicated checkpoint | The same | The same |

The 340 ms outlast a network outage of 250 ms that starts just before a heartbeat (50 ms) which is 20 ms late, with 20 ms for its repetition, transit and clock drift.
Each machine has its own timeouts, which follow only its own gaps:

| The machine | Effect |
|---|---|
| Answered nothing for 0.2 to 1.1 s, and returned | For 10 minutes, the 340 ms become 1.5 times that gap, but at most 680 ms. After three such incidents, the third longest counts without that limit |
| Had three pauses of 0.73 to 2.2 s within a minute | The 1.1 s become 1.5 times the third longest, but at most 2.2 s |

### The eviction table

| Symptom | After |
|---|---|
| A hung task; one that is blocked inside a write | *U*; 0.5 *U* |
| No lease; broken links, or no store | 0.4 *U*; *U*. Both are *M* longer on a starved, late machine |
| A slow worker or a [degraded machine](../docs/coordinator.md#degraded-machines) that has not handed its key groups over while the job lags | 3 *U*; 12 *U*. Both are five times as long if the eviction needs the store |

### Preparing the next attempt

- That task's own splits wait meanwhile, for at most 150 ms. A task without any keeps reading until the attempt starts, for up to 1 s. If the suspect returns, the result is discarded.
- A worker whose keyed tasks use over a twentieth of a core also pauses its own input, which the rollback would undo. It resumes at the end of the replay, at the next barrier or after 350 ms.
- A job with reference tables does not read ahead, and reading ends at a record that fails, is rejected or goes directly to a sink.
- There are at most three previews in 10 s, and none for a process that has ended, because its eviction does not wait.

| Field | Until |
|---|---|
| `launch_ms` | The tasks had their plans |
| `rollback_ms`, `restore_ms` | The worker had rolled back; it had all its key groups |
| `seek_ms`, `backlog_read_ms` | Its sources had sought their offsets; they had read all input from before the attempt |
| `marker_ms` | Its keyed tasks had the catch-up marker of every source of every worker. The event itself follows the replay marker |

### Heartbeats

Every node has one thread for heartbeats and grants. They are UDP datagrams to and from each coordinator's `node.port` + 2, so a lost packet delays no later one.
The worker's TCP connection to that port supplies the key that authenticates them, and they stop when it closes. They are not encrypted, and contain no job data.
A coordinator's thread needs about 0.3 of a core for 1,000 workers. From a few hundred, set `net.core.rmem_max` to 2 MiB there, so that its socket holds the heartbeats of a stall.
A worker's state and statistics go only to the leader, over TCP, when they change and once a second.

| Condition | Effect |
|---|---|
| Two datagrams in succession get no reply | Heartbeats also use the TCP connection, where a lost packet or a busy control thread can delay them. After 5 s of that, the worker logs a warning and `keyflow_worker_heartbeat_fallback` is 1 |
| The lease has under 100 ms left | The worker repeats its heartbeat every 5 ms, so a network outage of 250 ms refuses no query |

### Tuning

| Status | Gauge | Meaning |
|---|---|---|
| `machine_loss_timeout_ms` | `keyflow_cluster_machine_loss_timeout_seconds` | The greatest present value of the 340 ms among the members' machines |
| `needless_rollback_count` | `keyflow_cluster_needless_rollbacks` | This leader's attempts whose evicted workers all returned within 10 s (`recovery.majority-eviction-timeout`). Each also logs the event `needless_rollback` |

### Limits

- A paused virtual machine, or a network that drops a machine's packets for over 250 ms, can look like a lost machine and cost a rollback.
- Coordinators test the probe when a worker connects. While a firewall drops it, they log a warning and treat a lost machine as a paused process. A proxy that
  accepts connections on behalf of a lost worker has the same effect, without the warning.
- The leader is replaced after 150 to 600 ms of silence, and later if an election must be repeated. That causes no rollback.
- A leader also steps down if a log write takes 500 ms, plus 500 ms for each whole MiB of the largest recent entry. If an fsync takes over about 40 ms on a majority of the coordinators, both timeouts grow with it:
  an election timeout is 4 to 8 fsyncs and a write may take 10, for fsyncs of up to 2 s. From 100 ms, status names the disks.

## Leases

### Under faults

| Fault | Effect |
|---|---|
| A machine is lost, or a worker is killed that is alone on its machine | The next attempt gets its leases about 370 ms after the worker's last heartbeat |
| A worker is killed, and another on its machine survives | Nobody waits for the lease |
| A worker or its network stalls for over 300 ms, or the whole process for over 250 ms | The worker refuses queries until one round trip after the stall, including those that arrived meanwhile. That alone causes no rollback, but [failure detection](../docs/failure-detection.md) may evict the worker |
| A worker reaches the leader but no majority | It refuses queries, and is evicted after 2 s, together with such workers of its machine. While the store works, that attempt also evicts those that a majority of the coordinators misses, up to half of all workers |

### Changing the coordinators

| Step | Condition |
|---|---|
| A new member becomes a voter | Every worker reaches it, it has caught up, and the longest lease has passed since its start |
| A member stops being one | Every worker that reaches a majority of the voters reaches one without it. Otherwise the command is refused |
| The change ends, and the next can start | A majority of the previous voters has applied it, and then the longest lease has passed. A new leader repeats that wait |

A worker needs `cluster.coordinators` only to find one coordinator, which tells it the members and each later change. If no leader has answered for 2 s, it reads the members from
the store's owner record. It uses them only if a coordinator that it knows has been one, so a wrong `checkpoint.uri` does not lead it into another cluster.
Disable the service of a removed coordinator, and update `cluster.coordinators` at the next occasion: if all removed ones start with empty disks, they form a new, idle cluster, which a restarted worker joins.

### Witnesses

The worker compares the new reading with one that it received before it sent the lease's heartbeats, and allows for 1% of drift between them. A client's readings
count only for its connection. After a stop of over 350 ms, only the next heartbeat confirms. A query that is still unconfirmed when the lease ends by the local clock, or after 1 s, is refused.

Each query thread selects three workers on other machines at random, and asks the one that last replied first. After 10 to 20 ms without a reply it asks all three.
Coordinators serve only if the workers span fewer than three machines. If a majority of the coordinators shares the worker's kernel under other addresses,
any process at another address is a witness.

- A worker and its witness must not both be paused between two readings. Guests of one host are, if the host itself is suspended.
- A worker that is not replaced learns the pause's length from its next grants, and includes it in `lag_ms`, also for input from as long again after the pause. Its shuffle connections and checkpoints pass it on. Until that grant, an answer can omit a pause of up to 350 ms, and a checkpoint one of any length.
- After a restart or replacement of several coordinators, their wall clocks measure that period, until a reply from one that kept running covers it. One that has jumped ahead meanwhile looks like a pause, and raises `lag_ms` by as much for up to 30 s.
- Clock datagrams are not encrypted. A reply must repeat a random 64-bit number, so only someone who reads the nodes' traffic can forge one. The local clock still bounds the lease.

### Changing the duration

The log keeps the longest duration for good, so every later start of a coordinator waits that long. In a cluster that release 0.1.0 (4909ef5) created, it is 2 s.

### The models

| Model | Covers | Broken variants |
|---|---|---|
| [`quorum-lease`](../models/quorum-lease.pml) | One and three coordinators, handoffs, proofs of death, restarts with old disks and changed durations | 12 |
| [`lease-witness`](../models/lease-witness.pml) | Clocks that stop | 7 |
| [`lease-membership`](../models/lease-membership.pml) | Two to four changes among one to five voters, with an old disk or a new leader at any step | 10 |
| [`startup-gate`](../models/startup-gate.pml) | Raft with three to five members and one change, of which one restarts with an empty disk at any step (C6) | 7 |

It needs `spin`, `gcc` and several GB of memory. `lease-witness` takes under a minute, and each other model 10 to 20 minutes. Change the model before the rule.

## Answers and the faults of `keyflow chaos`

### Promises

A reply can be delayed in transit. P4 therefore means that the worker was the owner at some instant between
the request and the reply. For a [push](../docs/subscriptions.md), the change takes the place of the request. The checker also follows subscriptions: each push must be
explained by the input and be no older than the previous one, and the last must reflect all input.

**A key waits only for what it needs.** In a recovery from backups, a survivor answers at once for each key whose value the rollback has left as it was, so that answer is no older than any earlier one.
Keys that were changed, created, removed, expired or held since the restored checkpoint wait for the replay and its due timers, also across further attempts, as do all keys that have a new owner.
So does any key whose `lag_ms` reaches 1 s, and every key with `source.serve-while-behind: false`. So in an attempt's first second, no answer lacks an event of an earlier attempt's answer, unless that event is now held or is a replayed rejected record.
A timeout is not taken back either, with two exceptions that end at a later watermark or barrier: an event-time timer that the key's previous owner had fired, and an expiry from over half a second after the restored checkpoint or on the previous owner.

An answer reflects all input that is older than its `lag_ms` plus 500 ms. The bound comes from the ends of the partitions as their brokers report them, not from producers' clocks.
There are two exceptions, which end when the job passes such an end: the lag of a partition that it has never caught up with follows the
records' timestamps, and the age of a restored checkpoint follows the median of the coordinators' wall clocks. The lag behind a key that fails just after the restore of a checkpoint of release 0.2.0 follows its event's timestamp. A new partition counts from when the job starts to read it, and so does a file at an imported or given position. For a partition of Kafka, such a position counts from its record's timestamp.
If a hypervisor has [stopped a worker's clocks](../docs/leases.md#witnesses), the lag includes that pause from the worker's next granted heartbeat on.

A [failing event](../docs/failing-events.md) makes only its own key refuse queries, until the event is applied or rejected. A checkpoint contains it, so P3 holds.
A failing [source record](../docs/failing-events.md#source-records) refuses no query. It delays its partition, which `lag_ms` shows. Only with `source.max-held-size` is it held: answers then lack it, and `lag_ms` does not show that.

### Checking them

`keyflow chaos` starts a local cluster under the `smoke` [load](../docs/benchmarking.md) and injects a seeded
schedule of faults. It prints the seed; `--seed` repeats the schedule, though not the operating system's
timing. Each fault is held for up to 5 s once it has taken effect. Two steps in five add a second fault during the recovery from the
first. The run fails if a promise or a limit on refused keys is violated, if a node exits by itself, or if after any step the cluster does not
serve from every worker and complete a checkpoint within 3 minutes. It shortens the checkpoint interval
and the backoffs, but not the leases, and lowers the limits on connections and state.
Beside the parcels, its job has a source, a stage and a sink that fail on command. Their counts and output must be exact at the end.

### Faults and availability

The last column is the limit that the run enforces. It queries 64 keys five times a second, and measures from the first query for a key that gets no answer
to that key's next answer. The limits assume the default leases and timeouts, spare CPU time, and state that a worker restores within 1 s.
A fault that may refuse at most one key must also cause no rollback. `--availability-slack` extends the limits and permits such rollbacks, for an overloaded machine. The [simulation](../docs/simulation.md) enforces the same limits in virtual time.

| Faults (`--faults`) | Effect | Refused keys |
|---|---|---|
| `kill-worker` | SIGKILL | All, for 2 s at a time |
| `lose-machine`, `freeze-machine` (1) | Every packet of a worker is dropped. It is replaced; or it is also paused, and later continues | All, for 2 s at a time |
| `short-pause` | SIGSTOP for 0.5 s, after which queries that arrived meanwhile need a retry. The run fails if that is [taken for a lost machine](../docs/failure-detection.md) | None; no key waits for over 1 s |
| `kill-worker-without-store` (1, 4) | The store is gone. Lasts until backups have replaced the killed worker | All, for 2 s at a time |
| `worker-at-upload` | Kills a worker when the leader logs the trigger or the first acknowledgement of a durable checkpoint | All, for 2 s at a time |
| `kill-owner-and-backup`, `kill-promoted-backup` | Kills two workers together; or the second when the leader logs the attempt that replaces the first | All, for 5 s at a time |
| `worker-at-handoff` | Kills a drained worker or another when the leader logs a step of the handoff | All, for 5 s at a time |
| `deploy` | The running jar is [deployed](../docs/operations.md#deploying-a-job) again | None; no key waits for over 1 s |
| `leader-at-deployment` | Kills the leader when it logs a phase of a deployment, which must still succeed | All, for 2 s at a time |
| `worker-at-deployment` | The same for a worker | All, for 5 s at a time |
| `unreachable-backup` (1, 4) | No backup reaches one worker. Lasts until checkpoints complete without it | None; no key waits for over 1 s |
| `pause-worker` | SIGSTOP | All, for 5 s at a time |
| `stop-clock` (1) | Pauses a worker and its clock, as a hypervisor does, until its successor serves. It resumes with only the clients in reach | All, for 2 s at a time |
| `zombie-worker` | Resumes a worker after its successor serves | All, for 5 s at a time |
| `slow-worker` | A worker at a tenth of its speed | All, for 5 s at a time |
| `degrade-machine` (1) | A machine runs for half of the time. Lasts until it has been [drained](../docs/coordinator.md#degraded-machines) | None; no key waits for over 1 s |
| `lose-zone`, `partition-machines` (1) | A third of the workers and a coordinator are lost; two machines cannot reach each other. Lasts until the job has recovered | All, for 5 s at a time |
| `hang-task` (1) | A debugger suspends one task thread, at least until the cluster reacts; heartbeats continue | All, for 5 s at a time |
| `kill-worker-without-kafka`, `kill-worker-under-backlog` | The broker is killed or paused; minutes of input are unread. Lasts until the job has recovered | All, for 5 s at a time |
| `drain-worker`, `terminate-worker` | A handoff, by command or by SIGTERM | None; no key waits for over 1 s |
| `pause-all-workers`, `kill-all` | Every worker; every worker and coordinator | All, until 30 s after the fault has ended |
| `kill-leader`, `terminate-leader`, `pause-leader` | SIGKILL, SIGTERM, SIGSTOP | None; no key waits for over 1 s |
| `leader-at-trigger`, `leader-at-acknowledgement`, `leader-at-completion` | Kills or pauses the leader when it logs that step of a checkpoint | None; no key waits for over 1 s |
| `old-coordinator-disk`, `empty-coordinator-disk`, `corrupt-coordinator-disk`, `full-coordinator-disk` | One coordinator's disk | None; no key waits for over 1 s |
| `restart-second-coordinator` (5) | One coordinator is down, and another restarts with an old disk. Lasts until that one is ready | None; no key waits for over 1 s |
| `replace-follower`, `replace-leader`, `resize-coordinators` (6) | A coordinator at a new address replaces one; from three to five and back, or the reverse. No other node gets a new configuration | None; no key waits for over 1 s |
| `old-disk-during-change`, `return-removed-coordinator` (6) | A member restarts with an old disk at a random phase of a replacement; the replaced one does so afterwards | None; no key waits for over 1 s |
| `stale-majority` | Only a coordinator that missed a checkpoint and one with an old disk run | All, until 30 s after the fault has ended |
| `isolate-worker`, `partition-control` (1) | A worker is cut off from all nodes; from the coordinators | All, for 2 s at a time |
| `partition-workers` (1) | A worker is cut off from one other worker | All, for 5 s at a time |
| `worker-without-followers` (1) | A worker reaches no coordinator but the leader. Lasts until it has been replaced | All, for 5 s at a time |
| `partition-one-way` (1) | A worker or the leader only sends or only receives | All, for 5 s at a time |
| `stale-grantors` (1) | A replaced worker reaches only a coordinator that has missed its eviction and one with an old disk | All, until 30 s after the fault has ended |
| `isolate-leader`, `partition-coordinators` (1) | The leader is cut off from all nodes; from its followers | None; no key waits for over 1 s |
| `leader-without-workers`, `leader-without-one-worker`, `leader-without-kafka`, `leader-without-store` (1) | Lasts until another coordinator leads and reports the former leader | None; no key waits for over 1 s |
| `worker-without-kafka` (1) | Lasts until that worker serves its key groups without splits | None; no key waits for over 1 s |
| `kill-kafka`, `pause-kafka` | The broker | None; no key waits for over 1 s |
| `store-outage` (1), `full-store` | The store is empty and read-only; no worker can write | None; no key waits for over 1 s |
| `s3-errors`, `slow-store` (2) | S3 applies requests, but its responses are 503 errors, are reset, or stall; writes share 256 kB/s until a checkpoint completes | None; no key waits for over 1 s |
| `corrupt-snapshot` | Corrupts every stored object, kills two workers, and repairs the objects later | All, until 30 s after the fault has ended |
| `clock-jump` (3) | One node's wall clock moves by up to 60 days, and back | None; no key waits for over 1 s |
| `fail-keyed-function`, `hang-keyed-function`, `oversized-allocation` | For one key, a function throws, never returns, or allocates more than the heap. Lasts until the event is held, other keys have progressed and a checkpoint has completed | That key, until the cause is removed; no other waits for over 1 s |
| `fail-stateless-function`, `hang-stateless-function` | The same before the key is known | None; no key waits for over 1 s |
| `stalled-read`, `oversized-read` | A view never returns, or returns 640 MiB. The read must get an error that names the limit | That key, until the cause is removed; no other waits for over 1 s |
| `oversized-record` | A compressed record of 64 MiB, which must be rejected | None; no key waits for over 1 s |
| `refused-output` | A record exceeds the size limit of the sink's topic | None; no key waits for over 1 s |
| `idle-connections` | Twice `query.max-connections` idle or half-sent connections. A probe and a new client must be answered | None; no key waits for over 1 s |
| `memory-limit` | State grows until the input pauses. Checkpoints must continue | None; no key waits for over 1 s |

A second fault keeps its own limit, with 5 s instead of 2 s, if the first concerns only Kafka, a clock, a function, a record, a read, the output or connections. After any other, the
recovery may need what the first has broken, and all keys may be refused until 30 s after both have ended.
A worker joins after at most four times `worker.warm-up-duration`, also if it is still too slow for its share of the queries. They then wait until it is found slow or degraded.
The 30 s of a restart include the start of the JVMs and an election, which took 36 s for 9 nodes on 4 saturated cores.
Once most workers have left within a minute, a pause of an owner and its backup [waits 10 s](../docs/failure-detection.md#the-eviction-table), to prevent a cascade.
A fallback while the input is out of reach refuses all keys until 5 s after the input has returned.
After a recovery, events and views that use a [reference table](../docs/writing-jobs.md#reference-tables) also wait for an open transaction that has committed rows behind it.

1. Linux user namespaces and iproute2. The command creates a private network with one namespace per node, and
   changes nothing outside it.
2. A test S3 server over plain HTTP, given with `--set checkpoint.uri=s3://... --set s3.endpoint=http://...`.
   This excludes (1).
3. `--faketime-library` with the path of libfaketime.
4. `checkpoint.backups`.
5. `--coordinators 5`.
6. `--coordinators 5`, or the fault's name in `--faults`.

| Option | Input |
|---|---|
| `--history` | Gzipped JSON Lines of every scan produced, query sent and answer received, from `chaos` or `bench load --history` |
| `--records` | The compact records of `bench load`, whose answers were checked as they arrived. P4 is checked across machines to within `--clock-tolerance` |
| `--events` | Each node's `events.jsonl`, in which each process records `node_started`. Without it, a key that two workers answered in one attempt violates P4. Where a full disk left a gap, checks that need every event are skipped until the next leader |

## The simulation

`java` must be JDK 25. `mvn verify` runs 50 seeds and the short scenarios. `.ci/run` runs seeds 0 to 1,999 (`RandomSimulationTest`) and all scripted `*ScenarioTest`
classes, one of them with 1,000 workers. Those use seed 1; `-Dscenario.seed=N` selects another, and `-Dscenario.trace=true` prints the trace. `HandoffFaultScenarioTest` crashes, pauses, disconnects or partitions the old owner, the new owner,
a bystander and the leader at each step of a handoff. Every key must be answered while the fault lasts, and no off-heap memory may leak.
`MembershipScenarioTest` restarts, pauses or isolates the leader, a follower and the changing member in each phase of a coordinator's replacement; no lease may lapse.
`ReplicationScenarioTest` loses workers and [backups](../docs/backups.md) at chosen moments, also while the store is down.
`DeploymentScenarioTest` loses a worker, an owner with its backup, the leader or the store at each step of a deployment, and deploys jobs that must be refused.
`ProtectionScenarioTest` does so during handoffs. In every run, `ProtectionChecker` fails if a checkpoint lowers a key group's protection without a failed backup connection (M7).

### One run

A run has three or five coordinators, 1 to 7 workers and a job with one or two stages, with or without timers and a sink. Four runs in five keep backups, and about a third of those keep two. A run injects overlapping
faults for 10 s of virtual time, half of them just after a protocol step such as a trigger or an activation. In every third
run, workers also leave or join about twice a second, and most faults wait for a step of a handoff. In two runs of eleven, an operator keeps adding and removing coordinators, between one and five. Each clock
runs up to 2.4% fast or slow. Some event times and record timestamps are far ahead, and the counting stages have a TTL that must not expire any key. Half of the runs add a stage whose events replace a timeout of 1.5 s and whose keys expire after 2.5 s, and one that logs its calls.
In the million seeds from 999,000,000, savepoints are frequent. From seed 1,000,000,000 on, an operator also deploys one job after another, which add, move, change and remove a stage with a view and a sink; `.ci/run` runs 300 of these seeds.
In the billion seeds from 2,000,000,000, workers offload every key that they can, and most runs also corrupt, fill, slow down, stall, lose or replace their disks. Every eighth ends with a check that disks and store hold at most twice the live state (K13); `.ci/run` runs 100 of these seeds.
From seed 3,000,000,000 on, the job has three indexes, on keys that move, expire, are held and, in a third of the runs, go cold. Deployments add and remove two of them, and change their function, version or type.

| Target | Faults |
|---|---|
| Workers | Kill, SIGTERM, pause, the silent loss of one or two machines, of a zone, of an owner with its backup, or of a backup just after its promotion; a slow or unreachable backup, a frozen machine whose clocks run or stop, dropped probes, slowness, a degraded machine, a task hung inside an event, a query paused before its lease check, exceptions in user code, whose events are held and later applied; a stateless function that fails for all or some records, or hangs |
| Coordinators | Kill, pause, an election unknown to the old leader, a late step-down, reordered appends and appends of unknown outcome, loss together with a worker, a follower that applies late, restart with an old disk or another lease duration, a removed member that returns, restart of all nodes |
| Network | Isolation of a worker, the leader, or a worker with a coordinator, while the client still reaches them; worker-to-worker, machine-to-machine, leader-to-worker, follower-to-worker and one-way partitions; delayed replies to the client; resets; packet loss |
| Others | Wall clock jumps; source outage for one worker, one split or all; a leader without the source, the sinks or the store; store outage for one worker or all, full disk, stall, errors, corrupt reads and lost replies; sink errors and lost replies |
| Operators | New worker, drain, new partition, stop and resume, restore, a savepoint of the running job, a savepoint with a stop and its restore |

| When | Check |
|---|---|
| Each durable checkpoint | It is read from the store, and every key and timer count equals the input below its offsets. Its ID is new, its watermarks have neither decreased nor passed the true time, every worker acknowledged it, nobody announced it as aborted, and no attempt has rolled it back. Its output ended after the previous durable checkpoint. |
| Each logged call of a timeout, once it is durable | No timer precedes an event that was in the input before its timestamp, and before the attempt or 2 s before the call. None precedes the true time or finds its key expired (T1, T2). No key expires before an event that was in time (K6). No saved call, timer or expiry is taken back (T3). |
| Each replicated checkpoint | Its ID is new and belongs to the current attempt. It has every key group and split, and the output of workers that leave. |
| Each attempt | It restores the latest replicated checkpoint if, by the checker's own model, its members hold every part, and otherwise the latest durable one. No member lacks a copy that the log lists. At its first lease no process, even a paused one, holds an earlier one. |
| Each handoff | Its barrier is not superseded, and it ends only after a checkpoint. When a key group changes its owner, every worker is asked for every key. |
| Each deployment | Only the job of an attempt answers in it, and no earlier job publishes output for the input that it reads (J1). A job with a defect never runs (J2). An added stage has exactly the events since the checkpoint that lacked it. |
| Each index | In a durable checkpoint that records it as filled, it equals its function of the state. An answer has only entries of its attempt's function, and every saved key (Q7). |
| Each savepoint | Its copy alone equals the input below its offsets. |
| Each answer | It comes from the logged owner, and never from the old owner after the new one. It does not go backwards or show a partial event. It includes the attempt's latest checkpoint, the positions of earlier attempts unless an operator's restore has given them up (R2), and all input older than its `lag_ms`. Before its worker has caught up, and in an attempt's first second, it has all events of earlier attempts' answers, and all timers of its owner's (R4). Held source records are exempt, and for R2 and R4 what an earlier stage holds, but only in the attempt that holds them. |
| Each deletion | No retained checkpoint needs the object. |
| Each published record | It comes from a durable checkpoint, and is no duplicate. Each key's records have the order in which its state counted them, unless the sink refused one. |
| After the faults | The cluster serves again, and every key and both sinks equal the oracle. |

### Availability

`AvailabilityScenarioTest` holds each kind of fault for 14 s, alone, and checks the [limits on refused keys](../docs/guarantees.md#faults-and-availability)
for every key. A new kind must refuse no key, and cause no rollback, unless that test lists it. Random runs check only that the job serves again, because their faults overlap.

### Limits

Only one machine's clocks stop in a run, and a witness's clock is 0.9% slower than the worker's, as L11 assumes. A query that was sent before such a stop ended is checked as of its sending.
After a jump of a coordinator's wall clock, a `lag_ms` of over a second is checked only for keys that have had a smaller one since the latest handoff or recovery.

The simulation does not run Ratis, Netty, Kafka or S3, and it cannot show a data race: a simulated thread is interrupted
only between tasks and inside injected hangs. Runs use 4 key groups per worker (at least 16) and about a thousand
events, so size limits in the state store are not reached, and a backup is seeded at one barrier. A copy is compared with the input only once it is promoted. The module tests and the process-level tests cover those.
A restore always uses the latest checkpoint, and savepoints use the production copier without the blocking procedure around it.
Only refused output is replayed, not rejected input, and no run reaches the memory limit.

## The benchmark

### Profiles

`dense` confines the workers to the first 8 of the cores that the command may use, and Kafka, the
coordinators and the generator to the others. It needs 16 cores, 32 GiB of memory and 25 GB of disk.
The generator's query threads request a short scheduler time slice, so that they wait less behind Kafka and the scan producer.
`peyto`, `archive` and `scale` are meant for several machines.

### Workload

- Every parcel first gets 32 scans through Kafka, so histories are full. The full load then runs for at
  least 10 s, and until that state is checkpointed, before anything is measured.
- Scans and queries select parcel `floor(N * u^3)` for a uniform `u`: the busiest 1% get 22%. One query in
  100 is for an unknown parcel.
- A scan is about 165 bytes of JSON, in LZ4 batches with `linger.ms` of 5, rising to 25 at 200 partitions. Its partition follows from its
  facility. IDs, facilities and statuses vary in length, one scan in 20 has a note (some with escapes or
  non-ASCII text), and event times are out of order.
- One partition gets twice as many scans as each other, and at least a tenth of all: 22% on `dense` and 10% on `peyto`.
  `--hot-partition-share 0` spreads them evenly.
- `--scans FILE` samples parcel IDs, facilities, statuses, coordinates and notes from your own JSON Lines.
  `scan_id` and `event_time` are still generated, because the oracle derives them from the seed.
- The job is `ParcelReceiptJob`, which is the parcel job with a Kafka sink for one scan in 256. With `--drain` or `--distribution` it is `ParcelTrackingJob`, which has no sink.
- Queries read the view `location` through `KeyflowClient`, with a deadline of 1 s. Each client has its own
  location table; the clients of one process share connections.

### Recovery time

An answer's count and checksum identify which scans it reflects, so a new scan cannot hide a missing old
one. When a key has so many scans in flight that over 500 subsets would have to be tried, only the count is
compared.

| `--fault` | Effect |
|---|---|
| `lose-two-machines`, `lose-machine-and-leader` | The same for two worker machines, or for one and the leader's machine |
| `lose-machine-and-broker` | The same for one and a broker's machine. Kafka then has 3 brokers and 3 replicas, and keeps its controller |
| `lose-zone` | The same for a third of the worker machines and a follower's. The nodes then have three values of `node.zone` |
| `lose-leader` | The same for the leader's machine alone |
| `kill-worker`, `kill-coordinator` | SIGKILL of a worker, or of the leader |
| `pause-worker`, `pause-coordinator`, `worker-and-leader` | A lasting pause: SIGSTOP of a worker, of the leader, or of both. The kernel still acknowledges packets |
| `short-pause` | A worker stops for 900 ms |
| `second-failure` | SIGSTOP of a worker, and of another as soon as the new attempt starts |
| `degrade-machine` | One machine's workers stop together for 150 ms of every 300 |
| `slow-worker` | A worker runs for a tenth of the time |
| `deploy` | `keyflow deploy` of the running jar, which the nodes load and compile again. The measurement includes the warm-up |
| `restart-all` | SIGKILL of every coordinator and worker, which start again at once |
| `drain-worker`, `rolling-restart`, `double-workers` | Moves |

A `lose-` fault comes at a random point of the checkpoint interval. The second of each kind instead comes just before a durable checkpoint completes: after 85% of the shortest
of the last three durations. Without the checkpoint log, the next fault tries again if that checkpoint completes first. All other faults come 9 s after a snapshot starts. `--fault-delay` sets that time for every fault.

### Machines

With a fault of a machine or a zone, `--noise` or `--workers-per-machine`, each machine is a network namespace with its own address, `worker.machine` and `worker.lock-directory`. That needs
Linux user namespaces and iproute2, but no privileges. A machine has one coordinator, one broker or one worker, or 8 workers on `peyto`. A lost machine's processes keep running until it is replaced, and
no sender gets an error. The machines still share the cores, and the checkpoint store's file system. Otherwise all nodes are on one machine.

This variant of `dense` fits 5 cores:

### Noisy machines

With `--noise`, a fifth of the worker machines, rounded up, lose half of their CPU time from the preload on. Each one's workers alternately run and stop together, for equal
times that are log-uniform from 10 to 250 ms. Their kernel keeps running. Faults hit only the other machines, and nothing waits for a noisy machine to be drained. `good_query_share` and `serving_seconds` show the effect.

### Comparing versions

`--distribution D` runs the coordinators and workers from another unpacked distribution, such as that of 0.1.0. The generator, its Java client and the checks remain this version's.
`benchmarks/compare_recovery.py` times this checkout and other distributions alternately, and pools each one's faults:

### Moves

`drain-worker` hands one worker's key groups to the others. `rolling-restart` takes each worker in turn: SIGTERM, its exit, a new process, and the wait until that owns key groups.
`double-workers` starts as many workers as there are. If workers are confined to cores, the new ones get as many cores again, so `dense` then needs 24.

With `--drain`, `double-workers` acts on an overloaded job, 9 s into the backlog. Freshness is not checked then, and the run fails if the backlog ends first.

### Maximum rate

`--drain` writes the backlog in open Kafka transactions, which the job cannot see, and measures from their
commit until every producer's last 4,096 scans are visible to queries. Queries and checkpoints run
meanwhile; `--query-rate 0` omits the queries.

### Read interfaces

This times RESP, HTTP and the Java client's `get` and `getAll`, for both views and random keys, with 30,000 and 300,000 parcels.
One query thread of a real worker and a `valkey-server` that stores the same answers take turns on one core. Each row gives the peak rate with
48 requests in flight, the server's CPU time per key, and the latency from the scheduled send time at 20,000 keys/s, as the median and range of three runs.
It takes 5 minutes, and needs Linux and `valkey-server` on the `PATH`. With fewer than 8 cores, the load threads limit the Java rows.

### Other jobs and uneven traffic

The cluster, the rates and the skew are those of `dense`, with a checkpoint every 5 s. The jobs are the stock
[examples](../docs/writing-jobs.md#examples), and an event is about 85 bytes of JSON. Each scenario drains 12M events,
runs at the steady rate for 5 s, and compares every key with an oracle; a map is compared by its size, total
and checksum. Answers under load are only checked not to exceed what was produced. `--scale` multiplies all
sizes and rates.

| Scenario | State and traffic |
|---|---|
| `counters`, `counters-10x` | 1M or 10M counters |
| `maps`, `maps-10x` | 1M or 10M entries in 1,000 maps; the largest has a tenth of them |
| `timers`, `timers-10x` | 1M or 10M counters, each with a timer that every event replaces |
| `hot-key`, `hot-query-key` | One counter gets 5% of the events, or a quarter of the queries |
| `hot-partition`, `idle-partitions` | Of 8 partitions, one gets a fifth of the events, or four get none |
| `two-partitions` | Fewer partitions than workers |
| `burst` | Five times the steady rate for one second |
| `new-keys` | Half of the events create a counter |
| `cold-keys` | 10M counters, of which 99% get no traffic |
| `churn` | 400,000 new counters/s, deleted or expired 9-10 s later. Then the state shrinks to a tenth. No drain |

| Column | JSON field | Measured |
|---|---|---|
| `Mevents/s`, `k/CPU-s` | `events_per_second`, `events_per_cpu_second` | In the drain, with queries running. It starts 0.7 s before a checkpoint (`drain_checkpoint_count`) |
| `p99_ms`, `p99.9_ms`, `fresh_p99_ms` | `query_p99_ms`, `query_p999_ms`, `freshness_p99_ms` | At the steady rate |
| `ckpt_MB`, `ckpt_ms` | `checkpoint_bytes`, `checkpoint_p99_ms` | At the steady rate; the first checkpoint includes the end of the drain |
| `state_MB`, `resident_MB` | `state_bytes`, `worker_resident_bytes` | At the end of the steady rate |
| `before`, `shrunk` | The same two, prefixed `initial_` and `shrunk_` | `churn` only: when expiry starts, and 28 s after the state has shrunk |

## The query server

### Java client

| API | Use |
|---|---|
| `getView(name, type)`, `getDefaultView(type)` | Binds JSON to a class or a `TypeReference` with the [job's names and types](../docs/writing-jobs.md#types), so the job's own record is read as an equal one. A record with the job's class name and components is created by its canonical constructor, never by a creator. Other classes and Jackson's annotations work too, but none hides a record's component: if `@JsonCreator` or `@JsonAnySetter` would discard one, the canonical constructor is used, and an object that does not match it is an error. `required` and `@JsonSetter` do not change a null that the type allows. Unknown properties are ignored, and absent ones are null or empty. A value that the type would change or that the job's codec refuses (unless `@JsonFormat` asks for the conversion), a contradicting naming annotation and a map key with an unpaired surrogate are errors |

The client retries across handoffs and recoveries, and never returns a lower attempt than one it has returned. It watches two workers on different hosts,
which push each new epoch, and then moves its pending reads to the new owners. If a worker is silent for 100-200 ms, it watches a third. While
an owner recovers, the reads that it refuses wait in the client until it reports that it is ready, and do not delay those of other keys. It asks a coordinator again only if
three workers fail to help. A connection that is silent for 1 s is replaced if the machine also leaves a new connection request unanswered for 1 s, and otherwise after 15 s.

In a handoff (a drain, a join or a rebalance), the old owner answers until it redirects to the new one. The client then fetches the table of the new
ownership epoch, a number that rises with every attempt and every handoff. The client of release 0.1.0 does so too.

### HTTP

| Path, on every node | Result | Token |
|---|---|---|
| `/v1/coordinator-addresses` | The `members` of `KF.COORDINATORS` | Read |

### Limits

| Limit | Value | Beyond it |
|---|---|---|
| Unanswered HTTP requests of a client that has shut down its output | 4,096 | The connection closes |
| `query.max-buffered-size`: the memory of unanswered requests as parsed, and of unread replies of up to 64 KiB, of all connections | 64 MiB, or an eighth of the heap if that is less | The connections that hold the most are closed |
| `query.max-buffered-size` again: unsent larger replies, and those to `MGET` over 16 KiB | 64 MiB, plus the reads in progress | Further such reads wait, but `MGET` always has 12 MiB, and another 8 MiB for replies of up to 256 KiB. No reply is cut to free memory |
| `query.max-buffered-size` once more: waiting reads, at 1 KiB each, and their answers | 64 MiB, of which a quarter is reserved for keys on disk | `-TRYAGAIN`, 503 |
| `query.max-connections` | 10,000, and at most one per 64 KiB of heap and the open-file limit less 2,048 (less half, below 4,096) | An idle connection is closed. If there is none: `-TRYAGAIN`, 503 |

### Slow and large reads

| Case | Handling |
|---|---|
| A slow view | It moves to threads of its own once its reads of over 250 µs add up to 50 ms, not counting their first CPU time after the worker starts: 300 ms in reads of up to 2 ms, and 50 ms in longer ones. It moves back after 1,000 fast reads or 10 s without a slow one. Only CPU time and time blocked in the view count, not a pause or a busy machine. A wait for a stalled write can move reads too, but causes neither `SLOW_VIEW` nor a view timeout |

### Idle connections

1. No complete request yet, or no valid token on a secured cluster, and open for 1 s, or at once if such connections hold over half the limit.
2. No query yet, and idle for 2 s.
3. Idle for 5 s. A pooled connection is not closed while the classes above hold over 1% of the limit.

| Metric | Counts |
|---|---|
| `keyflow_queries_total{outcome}` | `found`, `absent`, `redirected`, `recovering`, `isolated`, `overloaded`, `pending` (a wait has timed out), `invalid`, `failed` |
| `keyflow_query_read_duration_seconds` | Time to read and render, for 1 answer in 64 |
| `keyflow_query_view_slow{view}` | 1 while the view runs on its own threads |
| `keyflow_location_lookups_total` | Requests for the location table |
| `keyflow_query_connections`, `..._refused_total`, `..._evicted_total`, `..._reclaimed_total` | Connections that are open, refused, closed for their buffers, and closed to admit another |

## The invariants with their special cases

| ID | Invariant |
|---|---|
| C2 | A checkpoint is durable from the log entry that says so. The leader proposes that entry once all data and the manifest are in the store, and the state machine refuses it unless its ID is still pending. |
| C6 | A coordinator distrusts its disk at start-up. Until it has caught up, it neither answers nor votes for a candidate that could lack a committed entry. It takes part only once `n - majority + 1` peers of the newest committed configuration, and of each later one, have stopped exchanging Raft requests with its predecessor, or an operator has accepted its disk. |
| C8 | Only the store's one owner starts the job, writes or deletes checkpoints and publishes output. A log that is older than the store, or is used in another location, owns nothing. A recovery with survivors never waits for this check. The owner is checked after each manifest is written, and a takeover lists the manifests after it has written its record, so it finds every checkpoint that can complete. A replaced cluster stops its job. |
| C10 | A member is a name that is never reused and a disk ID. [One member changes](../docs/coordinator.md#members) at a time, a new one first follows without a vote, and a removed one takes part in nothing. The store's ownership outlasts every change. |
| N1 | A node that knows its cluster ID accepts no frame and no Raft request from a node with another ID. A coordinator with an empty log takes the ID from its peers before it accepts a request. |
| N2 | A worker owns nothing until a leader has found an object that it wrote, and a checkpoint completes only if the leader finds its new objects. Members never repeat the proof, so recoveries and new leaders need no store for it. |
| L1 | A lease belongs to one incarnation and attempt. Each coordinator grants by itself, and only for the latest attempt that it has applied. The worker holds the lease while a majority's grants, each counted from sending the request, are unexpired. |
| L3 | A coordinator grants for an attempt only when each of its grants for earlier ones has expired, with a drift margin, is released or has a provably dead holder. A starting coordinator first catches up (C6), and assumes that it granted the longest logged lease just before its start. A closed connection ends no grant. |
| L5 | Safety needs only clocks that run at similar rates. The clock includes time spent suspended and ignores the wall clock. |
| L6 | One failure does not cause more. An expired lease can be renewed until the next attempt, the leader waits if most workers are silent, and no worker is assigned more than its capacity. |
| L7 | A worker is evicted for silence only if a majority of coordinators finds it silent, or no transfer has helped for `recovery.majority-eviction-timeout`. A leader that cannot reach the workers, Kafka or the store, while another coordinator can, transfers its leadership. |
| L8 | A grant names its configuration, and a lease counts only the voters of the newest one that a grant for its attempt has named. Voters change one at a time, and the next change waits until a majority of the previous voters has applied the last and the longest lease has passed. |
| L9 | A worker's memory has a limit, below which it offloads cold keys if it can. At it, all sources pause, while queries, barriers and the catch-up marker continue. The records in flight must fit in what remains. Backups are dropped before that, and leave room for one copy of the largest key group. |
| L10 | A silent worker counts as a [lost machine](../docs/failure-detection.md) only if several probes, on a route that has worked, are unanswered and none is accepted. A coordinator's own stall is nobody's silence. |
| L11 | No answer depends only on the answering machine's clock. After a query has begun, a [witness](../docs/leases.md#witnesses)'s clock or a newly requested lease confirms that the lease is unexpired. |
| S1 | [Heartbeats and grants](../docs/failure-detection.md#heartbeats) share no thread or queue with other work, and a lost packet delays no later one. No log line or event waits for its destination. A worker or leader whose control thread is stuck is replaced. |
| S3 | Optional work causes no outage. Lasting suspicions cancel the preparation of a handoff in which no owner leaves, without delaying an eviction. The leader waits for a silent owner and its silent backup only while both machines answer probes. |
| S4 | A machine whose workers are late, while most others are not, gives up its splits and backups, is [drained](../docs/coordinator.md#degraded-machines) if the others have spare capacity, and returns only when they need it or it has stayed healthy under a probing load. A cut between two machines costs one attempt. |
| B3 | Every queue is bounded in bytes, and data moves only against credit. No thread blocks on credit, so backpressure delays no heartbeat or query. Handoffs and backups have their own credit. State passes through the heap in chunks of bounded size, whatever the size of a key or a key group. |
| H1 | A handoff is in the log before its barrier is sent. That barrier is the last element of the old epoch's channels. A task reads the new ones only with all its key groups, and a source sends no watermark before it has its splits' positions. |
| H4 | The old owner keeps its state, output and channels until a checkpoint from the barrier on is durable. While the store fails, a later replicated one suffices, but a leaving worker takes part in checkpoints until its output is saved. |
| H5 | The barrier is sent only when every new owner has its copies, its connections and a lease, and reaches its sources, unless their present readers do not either. Otherwise the handoff times out and changes nothing. |
| M2 | Only the Raft entry that makes a checkpoint durable reports it as saved, publishes output, commits offsets and lets retention delete. An upload at or below the restored checkpoint continues in a new attempt. |
| M4 | The state machine restores the latest replicated checkpoint if the log lists a surviving copy of each part, and otherwise the durable one. A copy on a joining worker counts only once that worker has taken part in a checkpoint. A copy that then fails is struck, and another attempt starts. |
| M5 | A backup keeps a confirmed copy until a later checkpoint completes or another is restored, unless its memory is critically short. Survivors can still return to the durable checkpoint in memory. |
| M6 | Replication never holds up the job. A slow alignment is skipped and a slow backup is dropped. A barrier that is uploaded is never overtaken, and needs no backup to complete. |
| M7 | No planned action lowers protection. A copy is dropped only after a completed checkpoint lists its replacement, and a handoff ends only once the new owners' backups are in one. If no holder works and has room, the move proceeds unprotected and status says so. M5, M6 and L9 take precedence. |
| M8 | Replicated checkpoints, seeding and promotions need neither the store nor its ownership, and write nothing outside the cluster. Only an ID that the owner has allocated for an upload counts for C8. No barrier starts after a conflict over the store, or if a member has seen an ID or epoch that the log lacks. |
| M9 | A backup is never on its owner's machine while another machine has room. Another zone is a preference among the holders that have room, are reachable and keep up. A holder that fails any of these is replaced, and delays its owner's acknowledgements by at most 1.5 s. |
| M10 | A key group and each worker's output have `checkpoint.backup-count` backups on as many other machines, preferably the owner's few partner machines, and a promotion keeps the remaining ones. |
| D3 | Replicated checkpoints never wait for the log (M8). One entry is written at a time, and the next has all changes since, or the whole key groups whose deltas exceeded their memory limit. |
| D5 | An aligned entry is aborted by no handoff, and the state blocks that it has stored before a loss or a late writer are kept for the next entry, as long as the live state descends from its barrier. |
| K1 | A reader takes no lock and sees all of an event's changes or none. Job code gets only validated copies. Large reads take at most a tenth of a writer's time (`SequenceLock`, `MapScan`). A sorted map's leaf gets a new stamp before any change, so a page is copied outside the read section. |
| K2 | An owner can roll back to every checkpoint from the latest durable one on. If its undo log does not reach one, or a spilled part is damaged, it restores the durable checkpoint, with the same result. |
| K3 | A delta, with its deletions, applies to a named checkpoint: in an entry to the previous durable one or to its kept block (D5), and in a snapshot to the previous snapshot. A block is self-contained if its owner lacks any change since. |
| K4 | Retention deletes only this cluster's objects that no checkpoint in use refers to, and that precede the latest checkpoint or belong to an aborted one, and never kept parts (D5) or those of the pending snapshot. It deletes a segment only if no such manifest lists it and no later state can refer to it, and a restore writes no name that was used before. |
| K6 | TTL runs on job time, the least reading of the workers' monotonic clocks, which each epoch continues from a barrier. A write is stamped with at least that time, and keys expire only up to the job time at which all input is confirmed read, unless their worker's state is full. |
| K7 | Timers and watermarks are checkpointed. A watermark follows a jump in event time only if no later record contradicts it, or a split's first one as far as the other splits have advanced, and passes an idle split only after that split was found empty and no split unassigned. It follows the processing time only if the job asks for that and all splits are idle. Idle timeouts, jump delays and retry schedules continue in a new epoch. |
| K8 | A call of the job's code keeps all its state changes, timers and output, or none. If it fails, its key is [held](../docs/failing-events.md): the key's events and timers wait in order in its key group, and it answers no query. |
| K9 | A task calls the job's code only while its worker's reference tables are at most `source.max-table-lag` old, and have every row that was committed before its latest recovery. A handoff passes on the previous owner's table offsets, and the new owner needs only those. Shuffled records wait for their sender's offsets, and a view's lookup is refused unless both owners of a moving key have its rows. Tables are in no checkpoint. |
| K11 | No task or query thread waits for I/O on a segment. A task stops before a cold key's event or timer, keeps their order and still executes commands; a cold read is repeated whole after its load (L4). |
| T1 | From an epoch's start or a lag of over a second until a task has caught up, a processing-time timer is due only once the input and the earlier stages' timers have been applied up to its timestamp (`TimerGate`); a stalled split or a held key is awaited for `source.max-timer-delay`, and a full state ends the wait. A key never expires before its overdue timer (`StageClocks`). |
| J1 | Exactly one job runs in an attempt, and the log names it. Every node loads a [deployed](../docs/coordinator.md#deployments) job from the store, whatever its own configuration says, and so does a restore without the log. |
| R2 | A worker answers for all its keys again only with the restored checkpoint and the input up to the *catch-up offsets*, the greatest positions that the log records for earlier attempts, unless an operator's restore gives those up. It then waits for a lag under `source.catch-up-lag`: with `source.serve-while-behind`, for at most a second after every member has its state, and in a deployment only until it has repeated the previous job's input and timers. |
| R3 | Input positions and unpublished output belong to their data, not to a name, and a file whose identity is not proved, or a changed topic, waits for an operator's positions. Positions move only in an attempt without workers, or at the saved barrier of a deployment. |
| R4 | Before that, it answers only in a recovery from backups with `source.serve-while-behind`, with a `lag_ms` under 1 s, and for a key that no unfinished rollback has changed and no other owner has served since; a rollback is finished by its stage's *replay marker* and due timers (`ReplayTracker`). |
| Q5 | A read that names an input position is answered only once its stage has applied that record. Offsets follow the records through the shuffle, on the channels whose readers request them. |
| Q6 | A saved read returns only what a durable checkpoint contains (`SaveTracker`). Like any read that waits, it has a deadline and checks its ownership and lease afterwards (`WaitingReads`). |
| Q7 | An [index](../docs/writing-jobs.md#indexes) is a generated stage that, in every checkpoint that records it as filled, equals a function of its primary stage, whose keys expire only together with their entries; it answers only once it is filled for the running job. |
