# Journal

Design decisions with their measurements and failed options. [docs/](../docs/architecture.md) describes the current system.

[bugs/](bugs/) has a file for each single bug: `bug-NNN-*.md` by its number in the list of known bugs, or `bug-new-*.md` if it was found later.

| Area | Entry | Subject |
|---|---|---|
| Results | [roofline-measurements](roofline-measurements.md) | Commit 6b98f0d, the baseline and the peers on one machine |
| | [final-measurements](final-measurements.md) | Version 0.1.0, and the recovery of the peers |
| | [cost-of-0.2.1](cost-of-0.2.1.md) | The throughput and latency of 0.2.1 against 0.2.0 |
| | [cost-of-0.3.1](cost-of-0.3.1.md) | The recovery and CPU of 0.3.1 against 0.3.0, and the tests that changed |
| | [leads-0.3.1](leads-0.3.1.md) | Suspected bugs that nobody has examined |
| | [fleet](fleet.md) | From 10 to 1,000 workers on separate machines |
| | [fleet-0.2.0](fleet-0.2.0.md) | Every fleet run of 0.2.0, and what each broke |
| | [fleet-0.3.0](fleet-0.3.0.md) | Ten losses and two deployments on 200 noisy workers, and today's bottlenecks |
| | [where-the-time-goes](where-the-time-goes.md) | Each phase of a recovery on 200 workers beside its limit, and the tail that degraded machines cause |
| | [figures-before-0.2.0](figures-before-0.2.0.md) | Moves and fleet figures of the two builds of 0.1.0 |
| | [figures-before-0.3.0](figures-before-0.3.0.md) | The figures of 0.1.0 to 0.2.1, the peers and the read interfaces |
| | [changes-before-0.3.0](changes-before-0.3.0.md) | Every fix and change of 0.1.0 to 0.2.1 |
| | [thresholds](thresholds.md) | The constants and special cases of the heuristics |
| | [baseline](baseline.md) | The figures with which later changes are compared |
| | [recovery-time](recovery-time.md) | The phases of a recovery, and each fast path's own gain |
| | [fleet-recovery](fleet-recovery.md) | Machine losses on 200 workers, and where their CPU time went |
| | [cold-path](cold-path.md) | Timers, handshakes and class loading in a recovery |
| | [throughput](throughput.md) | Throughput and freshness of the data plane |
| | [cost-per-scan](cost-per-scan.md) | The CPU time of a scan in 0.3.0: batching, Avro, allocation, and what remains |
| | [nexmark](nexmark.md) | Nexmark against Flink: each gain, and what separates it from the target |
| | [dense-with-backups](dense-with-backups.md) | The CPU time, memory and query latency of large workers, and 0.2.0 against c92d8e4 |
| | [attempt-preview](attempt-preview.md) | Preparing a recovery on a suspicion, and queries that wait for it |
| | [waiting-reads](waiting-reads.md) | Reads after a position, saved reads, and large reads that do not pause their task |
| | [waiting-keys](waiting-keys.md) | Answering unchanged keys, the end of a replay, and one busy partition |
| | [large-clusters](large-clusters.md) | The costs that grow with the workers, up to 4,000 in the simulation |
| | [disk-cache](disk-cache.md) | Checkpoint blocks and undo records on the workers' disks |
| | [archive-benchmark](archive-benchmark.md) | A workload whose parcels are created, delivered and expired, and its oracle |
| | [archive-fleet](archive-fleet.md) | 100M parcels on separate machines, and what limits them |
| | [restart](restart.md) | Restarts and fallbacks: waiting for workers, and reads from the store |
| Jobs | [job-api](job-api.md) | Windows, watermarks, the Kafka sink, the file source and schema evolution |
| | [windows](windows.md) | Panes for jobs with and without a merger, sessions, and rejected timers of a chain |
| | [joins](joins.md) | Interval and window joins whose events have a million matches |
| | [schema-history](schema-history.md) | Converting state when it is read, so that a change of the job rewrites nothing |
| | [clocks](clocks.md) | Event time and TTL under wrong clocks |
| | [bounded-input](bounded-input.md) | Starting offsets, the final watermark, endless timers and side outputs |
| | [time-in-recoveries](time-in-recoveries.md) | One rule for timers and TTL, instead of replay clocks |
| | [codecs](codecs.md) | JSON decoding and the binary form of records |
| | [failing-source-records](failing-source-records.md) | Telling a bad record from a failing dependency, and where held source records are stored |
| | [shared-decoding-rules](shared-decoding-rules.md) | One set of names and value rules for jobs, the client and the harness; the order of `keyflow produce` |
| | [record-formats](record-formats.md) | Whole records, Avro, Protocol Buffers and more field types |
| | [reference-tables](reference-tables.md) | Lookups without a shuffle, and event time without input |
| | [schedules-across-epochs](schedules-across-epochs.md) | Timeouts and retries that continue across handoffs and recoveries |
| Data plane | [kafka-source](kafka-source.md) | Reading without `KafkaConsumer`, fetch settings, recreated topics and lag |
| | [position-validation](position-validation.md) | Truncated partitions, edited files, silent brokers and the sizes of input |
| | [file-identity](file-identity.md) | Renamed, rotated, edited and deleted files: proof or refusal |
| | [small-worker-threads](small-worker-threads.md) | What a lightly loaded worker costs, and one worker per machine |
| | [worker-jvm](worker-jvm.md) | Heap size, pauses, compilation and an idle worker |
| | [aot-cache](aot-cache.md) | Compilation in many small workers, and `keyflow train` |
| | [memory-limit](memory-limit.md) | The default limit, pausing the input, and records in flight |
| | [state-on-disk](state-on-disk.md) | Segments in the store before their stubs, loads that block no thread, and when keys move |
| | [cold-keys](cold-keys.md) | Stubs, records and long lists: their size, and the cost of each move |
| | [segment-packs](segment-packs.md) | Many key groups in one object, garbage under churn, and when a copy counts as protection |
| | [segment-storage](segment-storage.md) | The disk as a cache of segments, their lists in manifests, and their retention |
| | [savepoint-import](savepoint-import.md) | Grouping JSON Lines by key group in bounded memory, and positions that a restore resolves |
| | [shuffle](shuffle.md) | Channels, credit, barrier alignment and copies |
| | [gateway-exchange](gateway-exchange.md) | One link per pair of machines, against the grid |
| | [exchange-rounds](exchange-rounds.md) | Pipelined hops, and tasks on the exchange thread |
| | [credit-in-bursts](credit-in-bursts.md) | Credit for a burst of slow records |
| | [held-events](held-events.md) | Failing events, calls that never return, and the key group limit |
| | [async-calls](async-calls.md) | `mapAsync` on held events: capacity, hot keys, and what later stages wait for |
| | [sorted-maps](sorted-maps.md) | A derived B+ tree, order-preserving keys, and pages that are copied outside the read section |
| | [indexes](indexes.md) | A generated stage, expiry as a logged removal, and fills after a change of the job |
| | [keyed-state](keyed-state.md) | The off-heap store: time per event, readers and memory |
| | [keyed-write-path](keyed-write-path.md) | Fewer instructions per event, compaction, and packing resident memory |
| | [other-workloads](other-workloads.md) | Counters, large maps, timers, uneven traffic, churn and `keyflow produce` |
| Checkpoints | [deltas-and-rollback](deltas-and-rollback.md) | Incremental snapshots and in-memory rollback |
| | [replication-cost](replication-cost.md) | Deltas at every barrier, and their CPU time and memory |
| | [backup-form](backup-form.md) | Live backups against compressed blocks |
| | [replicated-checkpoints](replicated-checkpoints.md) | Their log entries and schedule, and the placement of backups |
| | [barrier-state-machine](barrier-state-machine.md) | One life cycle for replicated and durable checkpoints |
| | [large-keys](large-keys.md) | Moving a key that is larger than the heap |
| | [checkpoint-format](checkpoint-format.md) | The layout and compression of checkpoint objects, and S3 timeouts |
| | [savepoints](savepoints.md) | Savepoints and operator restores |
| | [restore-positions](restore-positions.md) | A changed or mirrored topic, given positions, and the restore's plan |
| | [data-identity](data-identity.md) | Positions that follow their data, store ownership and attempt numbers |
| | [owner-record-versions](owner-record-versions.md) | The owner record on a versioned bucket |
| | [fallback-wait](fallback-wait.md) | How long a fallback waits for input |
| | [checkpoint-log](checkpoint-log.md) | Saving every second: entries, writers, and snapshots as compaction |
| | [kept-parts](kept-parts.md) | Saving a large entry in spite of handoffs, late workers and losses |
| | [slow-store](slow-store.md) | Timeouts that count from the last progress |
| Control plane | [coordinator](coordinator.md) | Level-triggered control and unhealthy workers |
| | [changing-the-job](changing-the-job.md) | How a worker replaces its job without a restart: tasks, backups, views, the warm-up and unloading |
| | [handoff](handoff.md) | Moving key groups without a rollback, and the restructuring before it |
| | [deployment-leader](deployment-leader.md) | Replacing the running job: the barrier, the jar and the configuration |
| | [double-losses](double-losses.md) | A second backup, and partner machines |
| | [partial-fallback](partial-fallback.md) | Backups that stay at the durable checkpoint |
| | [planned-promotion](planned-promotion.md) | Handoffs that keep every backup |
| | [failure-detection](failure-detection.md) | Telling a lost machine from a paused process, and a leader without cold code |
| | [heartbeat-datagrams](heartbeat-datagrams.md) | Heartbeats that no other work or lost packet delays |
| | [partial-connectivity](partial-connectivity.md) | Nodes that reach less than their peers, and nodes that change their address |
| | [backups](backups.md) | Copies in other workers' memory, seeds and the adoption of output |
| | [eviction-table](eviction-table.md) | One table for evictions, timeouts per machine, and heartbeats at 1,000 workers |
| | [stragglers](stragglers.md) | Telling a slow worker from a saturated one |
| | [degraded-machines](degraded-machines.md) | Draining a machine that is short of CPU time, and keeping it out |
| | [quorum-leases](quorum-leases.md) | Leases without the leader, their model and their mutations |
| | [lease-membership](lease-membership.md) | Leases and discovery while the coordinators change, and the models of that |
| | [lease-witness](lease-witness.md) | Leases when a virtual machine's clock stops, and the cost of a witness |
| | [node-identity](node-identity.md) | How a node proves its cluster, store and role |
| | [redundancy-and-suspicion](redundancy-and-suspicion.md) | Reporting and preserving redundancy |
| | [command-outcomes](command-outcomes.md) | What commands report, and what repairs keep |
| | [ratis-defects](ratis-defects.md) | The fixes that Ratis 3.3.1 lacks, and the guard or argument for each |
| | [feature-level](feature-level.md) | Upgrades node by node |
| | [coordinator-membership](coordinator-membership.md) | Five coordinators, and adding and removing them on Ratis |
| | [consensus](consensus.md) | Ratis settings, the start-up gate and failover time |
| | [process-environment](process-environment.md) | The injected environment, configuration and the local cluster |
| Queries | [query-server](query-server.md) | Peak rate, tail latency and clients that do not read |
| | [query-scheduling](query-scheduling.md) | Prefetching, io_uring, slow views, and what the slowest 1% wait for |
| | [query-isolation](query-isolation.md) | Views that never return, large reads, idle connections, epoll, and the worker that exited |
| | [query-client](query-client.md) | How the Java client finds a new owner |
| | [query-tail](query-tail.md) | Collector threads, reserved cores, and the cost of `history` |
| | [small-worker-queries](small-worker-queries.md) | The cost of sparse queries and of reconnections |
| | [client-limits](client-limits.md) | Bounding the memory and connections that clients can hold |
| | [stock-clients](stock-clients.md) | Redis and HTTP clients through losses and handoffs |
| | [indistinguishable-values](indistinguishable-values.md) | Refusing values and inputs that share a stored form, and schema IDs in headers |
| | [refused-output-search](refused-output-search.md) | Finding the records that a Kafka broker refuses, and the progress topic |
| | [subscriptions](subscriptions.md) | Subscriptions, bulk reads and pages |
| | [credentials-and-kubernetes](credentials-and-kubernetes.md) | Reloading credentials, addresses for clients, safe rollouts, and stopping all nodes |
| Testing | [benchmark](benchmark.md) | The load generator and its oracle |
| | [machine-loss-benchmark](machine-loss-benchmark.md) | Silent network cuts on one machine and on a fleet, and their timing |
| | [fault-harness](fault-harness.md) | Fault injection into real processes, and the checker |
| | [simulation](simulation.md) | The deterministic simulation and the mutations that it detects |
| | [lag-and-catch-up](lag-and-catch-up.md) | The bound on `lag_ms`, and when a recovery serves again |
| | [handoff-speed](handoff-speed.md) | Rolling restarts and the doubling of workers: what made queries late |
| | [query-starvation](query-starvation.md) | Thread priorities against pausing the tasks, when queries lack a core |
| | [load-balancing](load-balancing.md) | Plans by measured load and size, and automatic handoffs |
| Audits | [audit-assumptions](audit-assumptions.md) | The use of Kafka, S3, Ratis and Netty |
| | [audit-promises](audit-promises.md) | An independent record of clients under faults, and the changes to fault tests |
| | [audit-wrong-results](audit-wrong-results.md) | The fixes for wrong, lost and repeated data of 0.1.0, their combinations, and the changes to tests |
| | [audit-recovery](audit-recovery.md) | Backups, quorum leases and failure detection, and their changes to tests |
| | [audit-moves-and-guards](audit-moves-and-guards.md) | Handoffs, barriers, heartbeats, witnesses and port limits of 0.2.0 |
| | [audit-efficiency-and-recovery](audit-efficiency-and-recovery.md) | Rounds, previews, waiting queries and degraded machines of 0.2.0 |
| | [audit-ingestion](audit-ingestion.md) | The Kafka reader compared with `KafkaConsumer`, the exchange and S3 timeouts |
| | [audit-design](audit-design.md) | Duplicated logic, class responsibilities, dead code and names |
| | [modules](modules.md) | Module boundaries, the API check and one set of fakes |
| | [audit-state-and-codecs](audit-state-and-codecs.md) | The faster state store and codecs, compared with a model and with the previous version |
| | [audit-queries](audit-queries.md) | Reply order, io_uring, slow views and the checks of the benchmarks |
| | [audit-availability](audit-availability.md) | Limits on refused keys, and faults of one input or component on real processes |
| | [audit-new-user](audit-new-user.md) | The README, the distribution, the tutorial and the dashboard, as a new user meets them |
| | [bottleneck](bottleneck.md) | Each task's busy time, its cost, and the rule that names the slow operator |
| | [history](history.md) | Keeping the load and the incidents in the periodic log entry |
| | [dashboard-diagnosis](dashboard-diagnosis.md) | The job's graph, charts from the history, and values that are not current |
| | [rejected-records](rejected-records.md) | Output that a sink refuses, and exactly-once replays of rejected records |
