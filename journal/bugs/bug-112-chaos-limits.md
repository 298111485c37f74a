# Bug 112: a cold cluster left pipelined queries unanswered for seconds

**Found by** the chaos runs of [fleet-recovery](../fleet-recovery.md) and [quorum-leases](../quorum-leases.md), and by a tester's recorder of requests. [The row's other fault](bug-112-slow-source-counts-as-hung.md) has another cause.

**Symptom.** `old-coordinator-disk`, as a cold cluster's first fault, left keys unanswered for 2.2 s (limit 1 s). After a restart of all nodes, status said `RUNNING` while pipelined connections got 6 to 100 answers a second.

**First cause.** With the recorder's 6 workers, 3 coordinators and Kafka on 4 cores, `keyflow.query.view.slow` was 0 in every sample.
In 36 thread dumps, the query threads were always runnable, got 8% of a core, and were mostly in the system calls that send a reply or read the CPU clock.
A connection's turn ended after 1 ms of wall-clock time, so at each preemption. Every few answers then cost a send, and the next turn parsed and prefetched up to 128 queries again, in code that was not yet compiled.

**Second cause.** In the chaos run, about 250 interpreted reads made the view count as slow on workers, for 1 to 3 s. Each connection's reads then passed through the `ReadPool` one at a time, and each waited for a core.

**Fix.** A view's first 300 ms of expensive reads do not count towards its being slow. Reads that block or stall still do.
A turn ends after 1 ms of its reads' CPU time, which `ReadMonitor` already measured. After a turn that ended early, the next reads ahead at most twice as many queries as that one executed.
This also applies to a connection whose reads pass through the `ReadPool`.

| The recorder's first 15 s | Longest wait of a pipelined query, each run |
|---|---|
| Before | 8.6 and 8.4 s |
| Only the limited read-ahead | 7.4 s |
| Both changes | 0.96 s |

**Cost.** A view that is slow by its CPU time delays an event loop for 300 ms more, once per worker process. A view that blocks without using the CPU keeps its turn until it counts as slow, which takes three samples of 20 ms. Two additions per query, not measured.

**Test.** `ConnectionSchedulerTest.continuesATurnWhoseThreadWasDescheduled`, `ReadAheadTest` and `SlowViewDetectorTest.ignoresTheFirstReadsOfAColdWorker`.

**What remains.** On 4 saturated cores, most queries of the chaos run's Java clients still miss their timeout of 1 s for the first 5 s, although no view counts as slow.
Those clients start cold too: in the sampled run, their thread was loading classes with 7% of a core.
In a later run, query threads and client threads waited for a core about ten times as long as they ran, and compilers used about a third of the cores.
Almost every timeout was of a worker that had not replied. Expired reads stay ahead of later ones on their connection, so a backlog of over 1 s makes all of them late.
`ColdWorkerTest`, an expected failure, shows that part on a virtual clock. Neither of these attempts ended the timeouts, and both were dropped:

| `old-coordinator-disk`, seed 270101, 4 cores of a busy machine | Unanswered queries, each run |
|---|---|
| Unchanged | 3,791 and 11,887 |
| Compiler threads at a lower priority | 3,882, and a key waited for 4.5 s during the fault |
| After a timeout, the client waits for the connection's backlog and then sends its newest reads first | 2,874 and 5,322. `ColdWorkerTest` passes |

**Rerun.** `old-coordinator-disk` as the first fault: longest waits of 195 and 470 ms. In two runs of the recorder, no key was unanswered for over 3 s while status said `RUNNING`.
Both failed another rule. In one, a fallback refused keys for 6.3 s, mostly while it waited for processing-time timers.
In the other, five answers after the loss of every coordinator's log and a `keyflow restore` had less than a replicated checkpoint, but not less than the saved one.
