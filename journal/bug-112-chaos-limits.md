# Bug 112: a cold cluster left pipelined queries unanswered for seconds

**Found by** the chaos runs of [fleet-recovery](fleet-recovery.md) and [quorum-leases](quorum-leases.md), and by a tester's recorder of requests. [The row's other fault](bug-112-slow-source-counts-as-hung.md) has another cause.

**Symptom.** `old-coordinator-disk`, as a cold cluster's first fault, left keys unanswered for 2.2 s (limit 1 s). After a restart of all nodes, status said `RUNNING` while pipelined connections got 6 to 100 answers a second.

**Cause.** Neither leases nor slow views, which had both been suspected. With 6 workers, 3 coordinators and Kafka on 4 cores, `keyflow.query.view.slow` was 0 in every sample.
In 36 thread dumps, the query threads were always runnable, got 8% of a core, and were mostly in the system calls that send a reply or read the CPU clock.
A connection's turn ended after 1 ms of wall-clock time, so at each preemption. Every few answers then cost a send, and the next turn parsed and prefetched up to 128 queries again, in code that was not yet compiled.

**Fix.** A turn ends after 1 ms of its reads' CPU time, which `ReadMonitor` already measured. After a turn that ended early, the next reads ahead at most twice as many queries as that one executed.
This also applies to a connection whose reads pass through the `ReadPool`.

| First 15 s of load | Longest wait of a pipelined query, each run |
|---|---|
| Before | 8.6 and 8.4 s |
| Only the limited read-ahead | 7.4 s |
| Both changes | 0.96 s |

**Cost.** A view that blocks without using the CPU keeps its turn until it counts as slow, which takes three samples of 20 ms. Two additions per query, not measured.

**Test.** `ConnectionSchedulerTest.continuesATurnWhoseThreadWasDescheduled` and `ReadAheadTest`. They replace an expected failure of `SlowViewDetectorTest`, which demanded that 80 ms of CPU time in four reads not count as slow.
