# Every fix and change of 0.1.0 to 0.2.1

The changelog keeps the upgrade steps of these releases. This is their full list.

## 0.2.1

### Coordinators

- A deposed leader can no longer commit an entry that its successor overwrites. A coordinator that applies nothing for 5 s fails `/readyz`.
- A restarted coordinator grants no lease until it has applied its own log. Beside a stale peer and one with an old disk, it could let a deposed worker answer for up to 350 ms.
- Raft admits one process for each member, so a replaced coordinator that returns elects no second leader. New clusters whose `cluster.coordinators` overlap elect none, and name the cause.
- A full or unreadable disk fails a coordinator's start and keeps its log.
- A coordinator recovers from a gap in its log, a log that ends before its snapshot, a damaged snapshot digest, a higher term than its peers, and certificates that are being copied. A leader that never becomes ready steps down after 1 s.
- Raft refuses a worker's certificate in both directions, and any certificate that names no coordinator's host.
- A job reads up to about 38,000 files with short names. Further ones wait with a reason instead of causing elections. A coordinator takes 16 MiB of direct memory for its log entries.
- A new leader keeps the backups that its predecessor was moving.

### Stores, savepoints and restores

- A cluster whose store was taken over stops its job, ends its subscriptions, completes no checkpoint, publishes nothing and changes no rejected record. That costs one listing and one read for each durable checkpoint and publication.
- A takeover is refused if the owner has returned meanwhile or was already replaced. One with the cluster's own ID reuses no checkpoint ID, and contacts each sink for that. A corrupt owner record stops the predecessor; one of an earlier release needs `restore --take-over`.
- A Kafka sink that is ahead of a restored log waits with a reason instead of skipping output. A replaced cluster must remove its old log before it takes its store back.
- A restore reports deleted and truncated input, also after a lost log or a move, names a damaged object before it drops its held events, verifies the stored state before it stops the job, and with `--skip-missing-input` saves the live state first. It reads the state once more for that.
- A restore keeps the held and rejected records that compaction has removed from their topic. For that it fetches each later record's offset while the job is stopped, and scans the replaced checkpoint if that can have held events. With a compacted topic, or without the permission DescribeConfigs on a source topic, it always scans it, lists the records that the job should read again as `ambiguous`, and needs `--skip-missing-input` if that checkpoint is damaged.
- After a lost log, every kind of restore keeps saved output, output that was set aside, and rejected records. Deleted records stay deleted, and refused output is set aside.
- `checkpoint.initial-savepoint` is imported once, a `savepoint --stop` that has failed does not stop the job later, and a refused upgrade adds no files.
- Savepoints contain the rejected records and bring them to an empty or older store. Each leaves one empty object in the store, and `keyflow inspect` verifies those and unpublished output.
- No wall clock decides the deletion of an upload or of a replay's copy. The objects of an aborted checkpoint are deleted at once, and a full store evicts no worker.
- A write that an S3 outage has dropped is repeated when the store returns. Manifests do not grow during a sink's outage.

### Rejected records

- A restore lists the rejected records that its state lacks, also for another cluster's savepoint, skipped input, a rotated file or a recreated topic. The job is stopped meanwhile: for minutes if there are millions. `--skip-missing-input` passes a corrupt replay, also after a lost log.
- A stage's event is stored and replayed in its binary form, so custom codecs, NaN and sliding windows work. It follows its input and its type through an upgrade. Its stored record is larger by its payload and schema.
- A replay gives no record to another source of the same topic, omits no header, drops no late event, and counts every event that fails again. Output follows its sink's rename.
- A restore that skips input lists that input's held events, for which it reads both states twice more while the job is stopped. It keeps timers' rejected events, and replayed records after a lost log. A record that the job may repeat is `ambiguous`, as are all of a truncated topic or file that the restore supersedes.
- `set-aside` and `list` reach a record that blocks a recovery. An upgrade that removes one of two equal inputs does not give its events to the other.
- `set-aside` returns only once the events and source records that waited behind the selected ones are applied or stored.
- Several calls of `rejectEvent` for one event store it once.

### TTL, timers, event time and upgrades

- No key expires early after a join, a late plan, a hold, or a new partition or file. Expired keys stay absent when the TTL is raised. Keys can live longer by the duration of a handoff or a hold.
- Watermarks and expiry wait for new partitions and files. Event time advances while they keep arriving. One worker lists such a source up to five times a second, each watermark is later by that interval and 100 ms, and both stop while the source cannot be listed.
- Due timers no longer starve events, checkpoints and handoffs, and no event overtakes its key's due timers. Timers fire under `MEMORY_FULL`, and retries continue under `HELD_EVENTS_FULL`.
- No late policy drops events without event time, and windows count the output of early processing-time timers.
- A later stage advances up to an idle stage's first timer or open window, and status names that wait.
- A window that is emitted again keeps its timestamp, and a very long retention keeps its windows.
- Idle advance respects the greatest disorder of a stage's sources. One current record no longer makes a backfill late, so the watermark follows a gap after about 40 s instead of 20 s.
- An upgrade is refused if it would lose a renamed field's values or make stored values unreadable. A held event follows its input when inputs are reordered.
- A function's interrupt flag does not affect its task, and the retry of an event that timed out evicts no worker. A call that is abandoned inside a codec reads no freed memory.
- `JobHarness.advanceTime` fires each timer at its own time, and `OverdueParcelAlertJob` raises no false alert after `hours` is lowered.

### Connectors and reference tables

- Files are identified by their content. No rotation, rename, copy or link counts a file twice, gives it another's position or stops the active file. A file that may be a copy, an edit's result or its backup waits, with a reason.
- A fallback, a restore or a blocking record continues in the file that was read, also if a rotation has given its name to one with the same header. A restore just after a rotation reports no missing input.
- A half-written line waits for its end, whatever the clocks say, and a non-ASCII file name works in any locale.
- The sink publishes no checkpoint twice after reading from a deposed broker, or after its progress topic was deleted. If a publication was unconfirmed then, it waits and names the remedy. Each publication has one more log entry and metadata request. Output that needs over 60 s commits.
- A deposed broker confirms no `lag_ms`. A reader asks the followers of an idle partition up to five times a second, and its lag grows while none replies.
- The source continues over a slow link, beside a leaderless partition, after compaction, past a corrupt batch that it has read, and after a step of the wall clock. It notices truncations on brokers before 2.7, and those of a restored broker that has lost only aborted transactions.
- No event or view sees an older table row after a shuffle, a handoff or a restart, behind an open transaction, or after an oversized record. A worker that cannot read a changing table therefore stops its stages at once.
- All workers drop the rows that retention or compaction has removed. Tombstones do not count against `source.max-table-size`, and a row that cannot be decoded, or whose decoder exceeds `worker.function-timeout`, stops only the events that look it up. A key that is no valid number or time does not stop the job.
- The registry client tries every URL, and keeps no unusable reply. Its bearer token may end with a newline, and an invalid one is not logged.

### Record formats

- Avro: the schema `"bytes"` follows Confluent's framing; unread fields reject no record; records match by their full name; the sink changes no value; references to several versions or a soft-deleted subject resolve; generated classes are read.
- `createDatumFormat` rejects a corrupt element count at once. A converter's absent `Omittable` is omitted from JSON, and read back as absent.
- `ProtobufFormats.createUncheckedFormat` rejects a record without message indexes.
- JSON decoding rejects a repeated discriminator and equal byte arrays in a set, and accepts unknown enum names in a set and years after 9999.

### Recovery and moves

- **A recovery never serves less than a completed checkpoint had.** If both copies of a key group and the input are lost together, queries are refused until the input is back.
- A fallback or a restart replays under the recorded clocks: expired keys stay expired, and timers fire in their first order before it answers. `getProcessingTime()` can be in the past during that replay, and a TTL below about 20 s ends up to one replicated checkpoint later.
- After a fallback, all queries are refused, with a reason, while an event that fails only in the replay keeps a later stage's closed windows from closing again.
- While thousands of keys fail at once, their retries wait for up to 2 s for other keys' input.
- A restore or fallback also repeats confirmed replays, and the files and partitions that were added since, before it answers.
- New input takes neither the memory nor the time of a replay, and a recovery reads none while any worker's memory is nearly full. A key that was already held does not block a recovery.
- A slow source function does not count as a hung task. A loss during a checkpoint's commit, before one that overtakes the recovery, or under a long backlog recovers from backups, which takes more barriers in a fast catch-up.
- In a store outage, a drained worker with unsaved output blocks no other drain, join or new split.
- A paused owner and backup are replaced within 5 s, so pauses of 3 to 10 s now cause a rollback, unless a source or the store does not reply or a partition is offline. A starved machine is drained without losing backups, and uneven input delays that less often.
- A worker whose task is suspended or blocked inside a write is evicted after 2.5 s instead of 5 s.
- Machines that reach only the leader are evicted with one rollback. A worker that is slow from its start is drained after 90 s, also under a backlog.
- A rebalancing moves single heavy key groups, and relieves a hot key's owner down to 1.25 times the mean load.
- Queued events that turn slow or have large output no longer stop checkpoints or exhaust the heap. That costs one rollback, and buffered output can reach a third of the heap.
- Handoffs leak neither heap nor output quota, and a worker that replaces another stays within its memory limit. A promotion whose output would exhaust the heap uses the store.
- Backups avoid the owner's machine whatever the zones. One on that machine counts as protection only if the job has no other. A drain also replaces the backups that its worker was still receiving.
- A new leader logs `state_restored` for a restore that its predecessor committed, so the event can appear twice.
- SIGTERM keeps its drain timeout without a leader, and nodes ignore SIGHUP. Concurrent drains cannot remove all workers, and `drain --machine` includes a worker that was just evicted.
- Commands follow a leader change, and `drain` waits for up to 10 minutes.
- Status omits a drained worker's lag, and names a store that hangs and workers that are silent. It is not `RUNNING` once a starved worker has stalled for 1 s.
- A network outage of 250 ms causes no rollback. `recovery.probe-timeout` is 215 ms instead of 185 ms, so the attempt after a lost machine starts 30 ms later.
- `lag_ms` includes the pause of another worker's virtual machine, and does not depend on the workers' wall clocks. A key that is held just after a recovery from a checkpoint of this release no longer raises it to decades.
- A later stage's `lag_ms` includes the held events of earlier stages also if a source function hangs during a recovery.
- `keyflow chaos` reports every needless rollback, and `keyflow check` reports answers with less than a completed checkpoint.

### Queries and clients

- The Java client reads an absent `Optional` of an optional type as empty, and passes a null to a converter with a `@Nullable` wire type.
- An Avro sink writes a map in a union's map branch, and a record in a record branch. A map or an `Object` takes the other branch if only that one keeps its value.
- Long keys no longer exhaust a node's heap. Concurrent large `MGET`s wait for memory or get `-TRYAGAIN`, and keep their connections.
- Pipelined queries do not queue for seconds on a worker that has just started on busy cores. A view that is slow from its start stays on the event loop up to 300 ms longer.
- An owner does not refuse a read because its task has lost its core during a write. Such a read waits for up to 500 ms.
- `SSUBSCRIBE` accepts keys of several slots and over 4,095 of them, so Lettuce subscribers resume after a reconnection. They also do after a refusal for lack of memory, and after a `-MOVED` for a slot that returns.
- Tens of thousands of input files no longer make the leader step down, or grow the coordinators' log to hundreds of MiB.
- Subscribers get every expiry and every change of a table row that their view uses, which costs one read a second. A stopped job ends its subscriptions.
- `?key=` keeps a semicolon, absolute request targets work, `100 Continue` follows earlier responses, and `/v1/locations` has the true `attempt`. Another key's cursor returns the first page.
- After SIGTERM, a drained worker redirects its clients for 1 to 5 s before it exits.
- The dashboard marks unknown and outdated figures, and links a hot key to a view of its stage.
- The Java client refuses any value that its type would change, and reads a job's record as an equal one despite its Jackson annotations. A view writes an empty component that a creator omits as `null`.
- It sends reads that wait behind expired or moved ones, tries all addresses of a name, and leaves an address that another cluster has taken.
- Its subscriptions report no error for a handoff, and outlast any exception of a listener. Their first error no longer delays other pushes.

## 0.2.0

Two earlier builds both call themselves 0.1.0: commits c92d8e4 and 4909ef5. Only the former has `docs/backups.md`. The checkpoints, savepoints, coordinator data,
job jars and Java clients of both keep working. Their nodes do not run together with those of 0.2.0.

### Upgrade checklist

1. With the old version, take a savepoint outside the checkpoint store. It is the way back.
2. Apply each **Upgrade** step below. From 4909ef5, also apply those of the next section.
3. Unpack `keyflow-0.2.0.tar.gz` beside the old installation, and optionally run `keyflow train`.
4. Stop all nodes, start them with 0.2.0 on the same data, and check `keyflow status`.

To go back, stop all nodes, and start the old version with empty data directories, a new `checkpoint.uri` and the savepoint as `checkpoint.initial-savepoint`.
Kafka must still have the input since the savepoint, and the output since then is published again.

### Data safety and security

- **A paused virtual machine no longer answers after its replacement.** Another machine's clock confirms the lease for each query. The Java client supplies its own; RESP, HTTP and older Java clients wait for one round trip between nodes.
  `keyflow chaos` has the fault `stop-clock`. **Upgrade:** let workers reach every node's `node.port` over UDP, or those queries wait up to 60 ms longer. Physical machines may set `lease.trust-local-clock: true` instead.
- **The owner record is no longer rewritten every 2 s**, which filled a versioned bucket and, at its limit, let a running cluster be taken over. No object name is written twice,
  a failed renewal reports `STORE_UNAVAILABLE`, and a takeover challenges the owner.
- **Commands report what happened.** `keyflow rejected replay` counts the records that fail again. It, `set-aside` and `delete` exit with 1 unless they have seen every selected record succeed.
  `keyflow resume` returns when the job serves, and `keyflow local restart` and `add-worker` when the node accepts connections. A command whose output cannot be written exits with 1.
  **Upgrade:** a script that queues a replay for a stopped job, or resumes a job before its workers start, must accept exit code 1.
- **Events of a stage with `withoutDecoding()` can be replayed.** They used to be rejected again.
- **Repairs keep records.** The held records of a deleted file or partition become rejected records, and a restore after a lost log copies the rejected records to the new cluster.
- **A new leader fences the Kafka sink before it sets output aside.** A deposed leader could still publish such a record. With `compression.type=none`, an oversized record that a tiny one followed was never named as refused.
- **Idle timeouts, jump delays, hold delays and retry schedules continue** across handoffs and recoveries. Frequent moves used to stop the watermark.
- **Keys and error messages cannot forge lines** in logs, events and `keyflow status`, and the credentials of a malformed URI are masked.
- A worker with another `checkpoint.uri` or an unmounted share could make every retained checkpoint unreadable. A new worker now owns nothing until the leader has found an object that it wrote,
  and a checkpoint fails unless the leader finds its objects. **Upgrade:** if the store's policy lists prefixes, add `probes/`.
- Connections between nodes, Raft's too, are bound to the cluster's ID. Unfinished handshakes are limited to 1,024 per port, or a 32nd of the descriptor limit, and to 10 s.
- A worker's host no longer gets the admin token or a certificate that can call Raft. Existing credentials keep working, with all their rights. **Upgrade:** to withdraw those rights, run `keyflow init`
  in a new directory, replace the hosts' `.pem` and `.token` files while all nodes are stopped, and give clients the new `ca.pem` and tokens. On Kubernetes, coordinators now need their own secret,
  because `keyflow init` issues the workers' wildcard certificate for workers only: see `kubernetes.yaml`.
- **Upgrade:** `keyflow rejected list` and `GET /v1/rejected/records` need the admin token. With a read token, `GET /v1/rejected` omits keys, headers and values.
- New files are not accessible to other users. **Upgrade:** run `chmod -R o=` on data directories, `file:` stores and savepoints. Users who share a store need a common group.
- A savepoint inside a store's own directories or a Raft directory is refused, and a refusal deletes nothing.
- Votes, new log segments and credential files survive a power loss.
- Raft's timeouts follow the latency of the coordinators' disks, and status names slow disks.
- The Netty inside Ratis is 4.1.141.
- **Clients cannot exhaust a node** through its RESP or HTTP port. `query.max-buffered-size` counts the memory of parsed requests instead of their bytes on the wire, a request has at most 100 headers,
  and each path has a bounded queue. Requests without a valid token no longer keep a connection open or protect it from replacement. With a heap below 640 MiB, the limits on connections and buffers follow the heap.

### Moves, backups and recovery

- **Workers prepare a recovery while its failure is being confirmed**, so the survivors' keys are unavailable for a shorter time. Their queries wait for up to 300 ms instead of being refused at once. The event `attempt_caught_up` has each worker's phases.
- **A fallback to the store, or a restore, no longer waits for Kafka or a failing function.** It answers after one second in which its replay has not advanced, and `lag_ms` shows what is missing.
  **Upgrade:** set `source.serve-while-behind: false` to refuse those queries.
- **`lag_ms` includes a pause of the worker's virtual machine,** and no longer understates the lag behind a key that failed while the wall clock was ahead.
- **An event whose abandoned call returns is retried** also if its key has moved.
- **Replication continues after an election during an outage of the store.**
- **An idle job takes no replicated checkpoints** besides its durable ones, so its keys can expire up to 15 s after their TTL. **Upgrade:** alert on `replicated_checkpoint_age_ms`, which stays small, instead of on a constant ID.
- **Workers no longer preload key groups** of a suspected worker from the store. `prefetch_ms` in the status is always null.
- **Heartbeats are authenticated datagrams** on a thread of their own. A busy worker keeps its lease, and a network outage of 250 ms refuses no query, for which `recovery.probe-timeout` is now 185 ms.
  A node whose control thread is stuck is replaced, and exits after 60 s. **Upgrade:** permit UDP from workers to each coordinator's `node.port` + 2, and its replies. Until then, heartbeats use TCP as before, and workers log a warning.
- **A paused owner and its paused backup** get 10 s to return, and a suspicion cancels the preparation of a join or a rebalancing.
- **A degraded machine is drained** after 15 s, with the wait reason `DEGRADED_MACHINE`. A cut between two machines costs one rollback, not one for each worker.
  A silent worker on a machine that is short of CPU time gets 10 s to return. `keyflow bench` and `keyflow chaos` have the faults `degrade-machine`, `lose-zone` and `partition-machines`.
- **A burst of slow events** no longer delays checkpoints and joins for minutes.
- **A rebalancing needs a shortage.** Only a worker that is short of CPU time or memory gives up key groups, at most four in one handoff. Large joins run in steps.
- **A worker's capacity no longer follows other processes' memory** if it has a container's limit, `worker.memory-limit` or `worker.state-capacity`. **Upgrade:** check that each machine has room for the sum of those limits.
- **Joins, drains and rebalances keep every backup.** A machine that is lost during a handoff is recovered without the store. A handoff now copies state at replicated barriers, at 40% of a worker's state per second, within 32 to 256 MiB/s.
  `worker.drain-timeout` now limits only the time without progress, and the templates allow a worker 10 minutes to stop. **Upgrade:** do the same in your supervisor.
- **A backup has a second choice.** It goes to its owner's zone if the other zones are full, and a holder that is unreachable, slow or full is replaced. The wait reason `BACKUP_UNAVAILABLE` names what stays unprotected.
- **A restart or a fallback reads the store in fewer, larger requests**, within Amazon S3's rate, and keeps its progress when a request fails. A worker reads only its part of a manifest,
  which now has format version 3. A restart waits 3 s instead of 30 s for a few missing workers, and 1 s for workers that were lost earlier.

### Operations

- **Small workers of a large cluster use less CPU and answer with fresher state.** The gateway exchange pipelines its hops in rounds that need no synchronized clocks,
  and tasks share the exchange thread, so successive calls of one task can come from different threads. Above 24 workers, a worker's backups have four holders instead of eight.
- **`keyflow train`** writes ahead-of-time caches, with which nodes reach full speed sooner and share memory. The Dockerfile runs it.
- Small workers use transparent huge pages, and no longer poll for stalled views. The Java client runs TLS handshakes on short-lived `keyflow-handshake` threads, one per core at most.
- **`keyflow wait`** returns when a machine can be lost, and **`keyflow drain --machine`** drains a machine in one handoff. The status has `coordinators`, `zones` and `redundancy_gaps`, and keeps `recoveries` across a failover.
  Elections, evictions and quarantines have log lines, metrics and alerts. The Kubernetes template sets and spreads zones. **Upgrade:** load the new `deploy/alerts.yaml`.
- **A new worker's `/readyz`** also waits until its handoff has ended and the job has its backups.
- **Status names the true cause.** The lag gauge stays current under a backlog, a Kafka quota is not reported as a silent broker, a busy joining worker is not taken for cut off from the store, and a rollback counts as needless only if its workers returned within 10 s.
  `SourceReader` has the optional method `refreshLag`.
- **`keyflow local`** passes `KEYFLOW_JAVA_OPTIONS` to its coordinators and workers, and its commands can run concurrently.
- **A stalled log reader no longer blocks a node.** Lines beyond 1 MiB are dropped. The event log removes the incomplete line that a power loss leaves.
- **`keyflow restore --empty`** asks for confirmation. **Upgrade:** add `--yes` in scripts.
- **`--cluster`** accepts any one coordinator, because commands follow its redirect to the leader. `keyflow demo`, `bench` and `chaos` have `--base-port`.

### Jobs and connectors

- **Whole records.** Sources and sinks have keys, headers, timestamps and tombstones. **Upgrade:** a source of values now skips a tombstone instead of rejecting it. To see tombstones, use `readRecords` or `readChanges`.
- **Avro, Protocol Buffers and schema registries** are optional modules. `readJson` accepts a registry's prefix. `keyflow-bom` has the modules' versions, and `examples/shipments` uses them.
- **More field types:** `java.time`, offsets such as `+0800`, `float`, `byte[]`, sealed interfaces, free-form JSON and other map keys. Annotations add fallback constants, quoted numbers, name styles and converters.
  The key type of map state can change, for example by a new enum constant.
- **Reference tables**, which every function can look up without a shuffle, and **metrics of the job** and its stages.
- **`EventTime.withIdleAdvance`** fires timers while all input is idle. **Upgrade:** `OverdueParcelAlertJob` uses it. For a backfill that pauses, set `job.parameters.advance-while-idle: false`.
- **A job's jar loads child first**, and Kafka's client finds plug-ins in it. **Upgrade:** a job now runs with the library versions that it bundles. If it bundles only part of a library that Keyflow has too, such as Jackson, bundle the rest.
- **Logins.** SASL/OAUTHBEARER, and S3 with a web identity, `role_arn` or SSO, work from the distribution.
- **S3 writes have checksums**, as Object Lock requires, and encryption options. **Upgrade:** a versioned bucket needs a lifecycle rule that expires noncurrent versions.

### Reads and the dashboard

- **The Java client reconnects to a machine that was unreachable.** Its reads used to wait 6 to 8 s after the machine's return.
- **io_uring is removed.** It could crash the JVM at shutdown, and gained nothing over epoll. **Upgrade:** delete `query.socket-api: io-uring`; a node refuses to start with it.
- **Subscriptions** push a key's envelope after each change: `SSUBSCRIBE`, server-sent events, `StateView.subscribe` and `keyflow get --follow`. `keyflow bench` and `chaos` check and time them with `--subscriptions`.
- **Paged views** return a large list or map in parts. `TruckIndexJob` is an example.
- **Stock clients get no error from a handoff**, and workers push `SMIGRATED`. The documented settings for Lettuce, Jedis, ioredis, node-redis, redis-py and HTTP are new, and shorten the wait at the loss of a machine or a zone.
- **Redis clients** can use `MGET` and `EXISTS`, and connect with `CLIENT TRACKING ON OPTIN`. A request may have 4,096 arguments. HTTP also takes the key as `?key=`.
- **The dashboard** follows the leader without leaving its page, dates what it cannot refresh, lists and sorts all workers, and shows redundancy, handoffs, held keys, coordinators and a key's live value.

## 0.1.0, commit c92d8e4

Here, "0.1.0" means commit 4909ef5.

- **A recovery uses backups.** Each key group has a copy in another worker's memory, which a replicated checkpoint updates four times a second. A lost worker's keys are taken over
  from there, and the job rolls back a fraction of a second instead of up to two checkpoint intervals. The checkpoint in the store, now called durable, is the fallback, and alone publishes output.
  **Upgrade:** workers hold the state twice. Add memory and raise a configured `worker.state-capacity`, or set `checkpoint.backups: false`.
  A worker that is short of memory drops backups before it pauses the input, and their key groups are then recovered from the store. During a backlog of over 2 s, checkpoints are replicated less often.
- **Moves no longer pause the job.** A drain, a SIGTERM, a join, a slow worker and a new partition use a handoff, without a rollback or a new attempt.
  The status has `ownership_epoch` and `handoff`. **Upgrade:** workers now also listen on `node.port` + 3; keep it free, and let other workers reach it.
  A joining worker also warms up its views and query server, through a temporary port on the loopback interface. `keyflow bench` has the faults `rolling-restart` and `double-workers`.
- **Failure detection** tells a lost machine from a paused process. A lost machine is evicted after 300 ms, a paused process after 1.1 s (both were 1.3 s), and a killed one at once, also if it was alone on its machine.
  The status has `needless_rollback_count` and `machine_loss_timeout_ms`, and `keyflow chaos` the faults `lose-machine`, `freeze-machine` and `short-pause`. **Upgrade:** let coordinators reach each worker's `node.port` + 2.
  If you raised `recovery.eviction-timeout` to outlast network outages or paused virtual machines, raise the new `recovery.probe-timeout` too.
- **`keyflow bench --fault lose-machine`** cuts a machine off the network at a random time, and four more `lose-` faults and `restart-all` cover the other failures. `--repeat` runs a series, and `--distribution` times another version.
  The result has each recovery's phases and the needless rollbacks. Kafka's partitions are now uneven in `bench` and `chaos`. **Upgrade:** `--hot-partition-share 0` gives the earlier workload.
- **Leases** are granted by a majority of the coordinators, so queries need no leader. `lease.timeout` is 350 ms instead of 2 s, `lease.renewal-interval` 50 ms, and `lease.max-clock-drift` 5% of the timeout.
  A worker that stalls for longer refuses the waiting queries with `TRYAGAIN`. Workers log `lease_acquired` and `lease_lapsed`, and `attempt_activated` can now follow an attempt's first answers. `keyflow chaos` has the faults `worker-without-followers` and `stale-grantors`.
  **Upgrade:** every worker must list and reach all coordinators. Delete the `lease` settings to get the faster recovery; a `lease.renewal-interval` above 175 ms needs a `lease.timeout` too.
- **Checkpoint IDs** are shared with replicated checkpoints, so those of saved checkpoints have gaps, and `restored_checkpoint_id` can exceed `completed_checkpoint_id`.
  The status has `restored_checkpoint_kind`, `replicated_checkpoint_id`, `replicated_checkpoint_age_ms`, `unprotected_key_group_count` and `skipped_replication_count`, and the event log `checkpoint_replicated`, `replication_skipped` and `checkpoint_adopted`.
  An upload can complete after a recovery or a change of the leader. `node.zone` puts backups in another zone. **Upgrade:** a script that counted checkpoints by their IDs should count the entries of `/v1/checkpoints`.
- **Queries get a core first.** On Linux, a worker pauses its tasks briefly when a query thread falls behind for lack of a core. The threads for heartbeats and leases request a short time slice.
- **Every node has an event log**, which starts with `node_started`. `keyflow check --events` used to refuse the directory of a coordinator that had never led.
- **Sources and Javadoc jars** of the API, the codecs, the client and the test harness are in the distribution's `maven-sources/`.
- **Machines with several workers exchange records through gateways,** over one connection per pair of machines. `shuffle.exchange=auto` selects that above
  24 workers where it saves half the messages; `two-hop` keeps the previous routes. A gateway worker uses more CPU than its neighbours.
- **A recovery finds its connections open.** Source tasks keep a spare connection to each Kafka partition leader, the two-hop exchange keeps its grid and spare relays, and the Java client
  watches two workers for new epochs. A worker without partitions runs the decoder on some records once and discards the results (`worker.warm-up-duration`).
  `SourceReader` has the optional method `maintainConnections`. **Upgrade:** if Kafka limits connections, allow two per source task and broker.
- **Workers use G1**, and no longer pause for a periodic full collection. Each needs about 30 MB more. **Upgrade:** remove options for the serial collector from `KEYFLOW_JAVA_OPTIONS`.
- **TLS** on nodes uses BoringSSL for RSA, P-256 and P-384 keys. **Upgrade:** if only some nodes have another key type, start the others with `-Dio.netty.handler.ssl.noOpenSsl=true`.
- **Uploads to S3** reuse their buffer. A new one for each checkpoint caused a full garbage collection of about 200 ms every few minutes.
- **Balancing** follows the measured load and state size of key groups and partitions, so workers can have unequal counts of both. A lasting imbalance starts a handoff.
  The status has `balance` and each worker's `load`, and the table of `keyflow status` has the columns `SPLIT_COUNT` and `LOAD`.
- **Recovery:** a backlog, an unreachable broker or an offline partition delays the first answer by at most a second, instead of until the job has read every partition to its end.
  This includes the first start. **Upgrade:** a script that took `RUNNING` or `/readyz` to mean "the backlog is read" should wait for a small `lag_ms`, or set `source.serve-while-behind: false`.
- **`lag_ms`** is an upper bound on the answer's staleness, to within 500 ms. It includes records between workers and ignores producers' timestamps. An idle job reports up to about 400 instead of 0.
  A custom `SourceReader` should implement `getKnownEndOffset`.
- **Status and metrics** report no rates for a silent worker, and a rising lag. `statistics_age_ms` and `source_lag_outdated` date the other figures.
- **Removed settings:** `recovery.rollback-elision` and `recovery.warm-successors` are gone with their features. `recovery.in-memory-rollback`, `recovery.prefetch`,
  `recovery.early-attempt-start`, `recovery.proof-of-death` and `worker.delta-checkpoints` are always on. **Upgrade:** delete these keys.
- **Java client:** it reads values with the job's rules (`@JsonName`, acronyms, `Omittable`, `JsonNumber`), and `getView` accepts a `TypeReference`. It refuses what it used to change: a fraction read as an integer,
  a number read as a boolean, enum or `Instant`, and duplicates read as a `Set`. **Upgrade:** declare the type that the view has.
- **Naming annotations** of other libraries, such as `@JsonProperty` or `@SerializedName`, are refused if they contradict the JSON name, instead of ignored. `@JsonName` also applies to enum constants.
  **Upgrade:** remove the annotation to keep the present name and the stored values.
- **Decoding** rejects a malformed UUID, a leap second, a `double` that underflows or would change an integer, duplicate `Set` elements, nesting over 500 levels and a sink key with an unpaired surrogate.
  In an upgrade, an absent optional field that becomes `Omittable` stays absent, and a rename that also widens the type is refused.
- **`keyflow-codec`** is a new artifact for Java 17 with the package `io.keyflow.api.codec`. Maven adds it by itself. **Upgrade:** add it to a class path that is written by hand.
- **Modules:** `keyflow-bench` has moved from `lib/` to `tools/`, off the nodes' class path. Engine classes have moved to `io.keyflow.runtime`, `io.keyflow.http` and `io.keyflow.server`, and their loggers with them.
  **Upgrade:** copy `tools/` too into an image that runs `demo`, `bench`, `chaos` or `check`, and rename log levels that are set for those packages.
- **The location table and a node's status** carry the ownership epoch where they carried the attempt. **Upgrade:** code that uses `keyflow-routing` directly calls `LocationTable.getEpoch` and `NodeStatus.epoch`.
- **`SourceNode`**, the engine's model of a source, has a failure policy. **Upgrade:** code that calls its constructor should use `JobBuilder`, or pass the policy.
- **`JobHarness`** rejects the keys and record sizes that a worker rejects.
- **`keyflow produce`** keeps the file's order by sending all lines to one partition. `--key FIELD` spreads them.
- **TTL** counts the job's running time since a key's last write, and no longer the records' timestamps. Keys also expire without input, and not while their next event may be unread.
  `updated_at` in an export is that time: the wall clock, less the time for which the job was stopped. **Upgrade:** a backfill now keeps its keys for the whole TTL; to remove them by event time, use a timer.
- **Watermarks** follow a jump in event time, and a partition's first event, only after `source.time-jump-delay` (20 s) without a contradicting record. Event times ahead of their Kafka timestamp,
  or in another unit, neither advance nor hold back a watermark. A burst on idle partitions makes no event late.
- **`EventTime.maxClockSkew`** defaults to 1 s instead of the disorder plus 1 s, so a clock that is a few minutes fast no longer makes other events late.
  **Upgrade:** call `withMaxClockSkew` if a test closes windows with events from the near future.
- **Partial connectivity:** a worker that alone cannot reach a source gives up its splits until it has recovered. A leader that alone cannot reach workers, Kafka or the store transfers its leadership,
  and an eviction for silence needs a majority of coordinators. The new wait reason `UNHEALTHY_COORDINATOR` names such a coordinator. Every coordinator now connects to Kafka and the store, not only the leader.
- **Slow workers:** a cold start, a burst or a backlog evicts no healthy worker. Outside a steady state, removing a slow one takes 30 s instead of 5 s.
- **New addresses:** nodes, commands and the Java client cache name lookups for 1 s, instead of 30 s (10 s for a failure).
- **Wait reasons** no longer appear for the join delay, a short pause, the peers of a lost worker or an ordinary planned move. `PLANNED_MOVE` means that a move has made no progress for 15 s.
  **Upgrade:** to see a move, watch `handoff` or the workers' `state`.
- **Kafka truncation** is detected by a recovery too, also after the partition has grown again, and is reported with its exact offsets until an operator accepts it.
  `keyflow restore --skip-missing-input` then continues at the first new record, not at the partition's end.
- **A Kafka partition that is added** to a running or stopped job starts at offset 0, so records that retention has deleted from it are reported instead of skipped.
- **`keyflow restore`** lists the offsets that it reads again (`reread_input` in the API), and the held records that it gives up. `--empty` also lists deleted offsets, and needs the sources to be reachable.
- **Kafka topic IDs** that a broker upgrade assigns, or a downgrade hides, no longer count as a recreated topic.
- **A failed partition or file** no longer delays the others, and a silent broker does not delay a recovery. `SOURCE_UNAVAILABLE` names the partition and the broker after 3 s.
- **Kafka records** over 16 MiB, or with over 10,000 headers, are rejected in bounded memory with any codec. A fetch response may have 128 MiB.
  **Upgrade:** for a topic with larger batches, raise `kafka.fetch.max.bytes`.
- **JSON Lines:** an edit of lines that were already read is reported as `SOURCE_DATA_LOST`, instead of shifting the position.
- **Connector API:** `SourceReader` has the optional methods `resumeSplits`, `getResumePosition` and `getSplitFailure`, `Source` has `createPositionVerifier`, and `SplitEnumerator` has `getFirstOffset`.
- **Input positions follow their data.** A renamed source, swapped bindings and a rotated file continue at their offsets. A source that is bound to other data is refused.
  `sources` is part of the job's fingerprint. A custom source can implement `Source.identifyData`.
- **Unpublished output** goes to the topic that its sink had at the checkpoint. **Upgrade:** checkpoints of 0.1.0 do not record it, so change `sinks` only after a later version has published their output.
- **A store has one owner**, recorded in `owners/` below `checkpoint.uri`. A restore is refused while that cluster runs, and needs `--take-over CLUSTER_ID` if it ran elsewhere or is ambiguous.
  An old or copied coordinator log reports `STORE_NOT_OWNED`. **Upgrade:** permit `owners/` if the store's rights are limited by prefix, and give clusters that share a store their own.
- **`kafka.group.id`** defaults to `keyflow-CLUSTER_ID`. **Upgrade:** set it to `keyflow` to keep lag monitors and group permissions.
- **Attempt numbers and checkpoint IDs** jump by a million or more when a cluster continues another's state, instead of starting again.
- **Slow stores:** `checkpoint.timeout`, S3 writes and savepoints time out only without progress, S3 reads continue at their offset, and a sink's transaction timeout grows as needed.
  A failed read is `STORE_UNAVAILABLE`, not `CHECKPOINT_UNREADABLE`. `CHECKPOINT_DELAYED` needs a stall of 10 s or an overdue checkpoint.
- **Memory** has a limit by default, from the cgroup or the machine. At it, input pauses with `MEMORY_FULL`, and queries and checkpoints continue. `worker.state-capacity` defaults to half of the memory beside the JVM,
  and input pauses at 90% of it. `worker.memory-limit` is new. A worker's heap is at most 40% of its memory. **Upgrade:** if a worker's state exceeds 40% of its memory, add memory or set `worker.state-capacity`.
- **Decoders and stateless functions:** only a `DecodeException` rejects a source record. After another exception or a timeout the record is retried in order, and held if later
  records succeed. The attempt no longer fails. **Upgrade:** make a custom decoder throw `DecodeException` for malformed input, or call `withFailurePolicy(FailurePolicy.REJECT)` on its source.
- **A failing keyed function** no longer restarts the job. Its event is held with the key's later events and timers, and only that key answers with an error. `Stage.withFailurePolicy` rejects instead.
  **Upgrade:** alert on the wait reason `HELD_EVENTS` instead of `RESTART_BACKOFF`. In a `JobHarness` test that continues after an exception, call `rejectHeldEvents`.
- **A call that takes over 10 s** is cancelled and its event held, instead of evicting the worker. **Upgrade:** raise `worker.function-timeout` if calls may take longer.
- **One call** may write 256 MiB of state, read a list or map of 256 MiB as a whole, and emit 128 MiB. A key that fills its key group no longer stops the group's small keys.
- **Manifests, state blocks, the coordinators' log and the wire protocol** have version 2, which 0.1.0 refuses. An export lists held events.
  **Upgrade:** to be able to return to 0.1.0, take a savepoint with it first.
- **`query.socket-api`** defaults to `epoll`. `io-uring` is experimental.
- **Large reads** get a whole reply or an error, and no longer exhaust a worker's heap. **Upgrade:** raise `query.max-read-size` for a view that reads over 64 MiB of one key.
- **A view that stalls** delays only its key, and the wait reason `SLOW_VIEW` names it. **Upgrade:** raise `query.view-timeout` for a view that needs over 1 s.
  A pause or a busy machine no longer marks a view as slow.
- **At `query.max-connections`,** a new connection replaces an idle one, and probes are answered. The limit follows the open-file limit. An incomplete RESP request times out, and a vanished client is noticed in a minute.
- **A node logs** the signal or the call that ends it. Nodes of a local cluster ignore SIGHUP, which could end a paused one when its launching shell exited.
- An empty output key is published as empty, and `writeJson` accepts a null key. A `SinkFormat` that writes no value publishes a null
  value, which deletes the key from a compacted topic. **Upgrade:** call `valueOutput.writeUtf8("")` to keep an empty value. In
  `JobHarness`, a key or value that was not written is null instead of empty. Stored output of 0.1.0 keeps its meaning.
- A Kafka sink creates its progress topic with no fewer replicas than its output topic, also while a broker is down.
- An output record over 16 MiB is rejected by the worker.
- Each sink, the dead-letter sink included, publishes independently and retries with backoff. A refused record is named in status, is
  retried without further copies of its checkpoint, and can be set aside.
- `keyflow rejected list`, `replay`, `delete` and `set-aside`, and their admin routes. A file of rejected records has a blank line for
  each removed record, and set-aside output is stored beside it.
- Rejected records keep their key, headers and timestamp. Status reports `INPUT_REJECTED` when at least 10% of the input is rejected.
- **An `OutOfMemoryError` in the job's code** fails that event or read, and no longer stops every worker in turn. A worker still stops if its heap stays full.
- **`/readyz`** of a worker succeeds while the job is stopped, so a rolling update can proceed. The kernel queues at most 128 KiB of unsent replies for each client.
- **`keyflow chaos`** also injects losses of backups, and failures of job code, records, reads, connections, output and memory, and fails if keys are refused beyond a limit.
  **Upgrade:** on an overloaded machine, add `--availability-slack`.

## 0.1.0, commit 4909ef5

The first release.

- **Jobs:** keyed stages with value, list and map state, queryable views, timers, windows, TTL, state migration and a test harness.
  After `withoutDecoding()`, a stage can store events without decoding them.
- **Connectors:** Kafka and JSON Lines sources, an exactly-once Kafka sink, and checkpoint stores on S3 or a shared file system.
  The Kafka source reads without `KafkaConsumer`, so it refuses `kafka.interceptor.classes`, and `kafka.metric.reporters` get no fetch metrics.
- **Queries:** the Redis Cluster protocol, HTTP and a Java client, each routed directly to the owning worker. `query.socket-api` defaults to `io-uring`.
- **Recovery:** three replicated coordinators, delta checkpoints, in-memory rollback, and removal of slow or hung workers.
- **Operations:** mutual TLS and tokens, savepoints, a dashboard, Prometheus metrics and deployment templates.
- **Tools:** `keyflow demo`, `local`, `produce`, `bench`, `chaos` and `check`.
