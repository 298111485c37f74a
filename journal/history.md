# Keeping the history

The dashboard's charts lived in the open page, and only rollbacks were recorded. Five minutes after an overload, nothing showed it.

## Where it is kept

| Option | Result |
|---|---|
| The leader's memory | Lost with the leader, which is when it is needed |
| The checkpoint store | Writes for an idle job (D4), and none during an outage of the store |
| Followers poll the leader and write a file | A second replication protocol and a second durable format |
| Entries of their own in the Raft log | More flushes, which a recovery's entry could queue behind |
| **The leader's periodic entry, which was empty** | Chosen. No further entry or flush, and it outlasts a restart of all nodes |

The state machine keeps the history beside `ClusterMetadata`, so a change wakes no listener, and joins the two only in a snapshot. It replaces ranges and nothing else; the leader merges.
An update has a sequence number, because an append of unknown outcome can commit after its successor and would reopen an incident.

With a full history of 526 kB, an update took 0.08 to 0.4 ms on the thread that applies the log, and serializing it for a snapshot, every few minutes, 0.4 to 0.8 ms. The snapshot's longer write was not measured.
The recorder builds one status a second, as the metrics do. It waits 2 s while a worker is suspected or the job is not serving, so none falls into a fast recovery.

## Retention

Three tiers are each bounded by a count and by 128 KiB, and incidents by another 128 KiB, of which the most frequent kind loses its oldest.
Expiry by age was rejected: one leader with a wrong clock, or a weekend's stop, would erase everything.
The first version merged an outage with its healthy neighbors, and the minute's mean then looked healthy. Samples now merge neither across a gap nor with those whose rates are unknown.

## Incidents

Most are conditions of the status that have lasted, so a new leader continues an open one as soon as it sees the condition, and ends the others after 6 s.
Silent and departed workers are observed between two statuses, because a pause or an eviction can be over within a second.
An independent fault run found wrong causes: after a restart of all nodes, the successors accepted the dead workers' probes, so those counted as paused; any wait reason explained a lag; and a restore looked like a start.
A pause now needs an open connection, only reasons that delay the input explain a lag, and a restore is an incident.

An overload first kept the cause at its greatest lag. On a real cluster that moment came after the hot key had gone, and the cause blamed a worker. The cause is now final after 5 s.
An overload also needed a lag of 2 s, and 25 s of saturation just below that left no trace. A bottleneck that lasts 10 s is now one.
