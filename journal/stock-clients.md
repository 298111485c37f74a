# Stock clients

## Problem

With the documented settings, Lettuce, Jedis and ioredis waited 1-7 s after the loss of a machine or a zone, although the cluster served again within 0.7 s. The target was 1.2 s.
In a handoff, the new owner refused a redirected query or redirected it back, which these clients report as an error.

All figures are from network namespaces on one oversubscribed host. The old and new settings were not timed alternately.

## A handoff's switch

The old owner redirects before the new one has its release, and sometimes before it has the table. Forwarding the query would break Q1, and `-ASK` does not help an owner that may not answer yet.
So the new owner suspends the connection until the release, as it does for a witness. One timeout covers an event loop, because one per query would multiply along a pipeline.

That did not remove every error. A drained worker can exit before a client's next read reaches it.

| Client | Errors in three drains | Cause | Setting, after which eight drains had none |
|---|---|---|---|
| Lettuce | 3 | It refreshes only after five failed reconnections | `refreshTriggersReconnectAttempts(1)` |
| Jedis with 2 attempts | 4 | It reloads the topology only after the last attempt | 50 attempts. We had assumed that more attempts sleep longer, but the sleep falls with their square |

Keeping a drained worker alive for longer would slow every rolling restart, and still miss a client that reads rarely.

## `SMIGRATED`

| Client | What its source does with the push |
|---|---|
| node-redis 6.4 | Applies the listed moves, once per ID, so every push must list all of them. It waits up to 5 s for each source's replies in turn, so the push alone does not meet the target |
| redis-py 7.4 | Reloads all slots, once per ID |
| go-redis 9.24 | Reloads only if the connection's own node is a source, which a lost node cannot report. Not run |

**A wrong first design** sent the push at once. redis-py takes one lock to handle a push and another to reload its slots. If a reload reads a push from an idle pooled connection while
another thread handles one, both threads block for good. We reproduced that with `protocol=3`, the default `dynamic_startup_nodes`, three threads and four silent workers.
The push now precedes the reply to the connection's next read of state, and the same experiment passes. That also saves a worker one write per connection during a recovery.

The push's own gain was not timed. A read that is already in flight to a lost machine still needs its timeout.

## Timeouts

A wait is the time until the new table, plus up to one cycle of a read timeout and a reload. A reload may try the lost coordinator first, so connections time out after 100-150 ms and reads after 250 ms.

Jedis took 0.77, 1.46 and 1.14 s in three losses of a zone. The JDK's `SSLSocket.close` reads from the socket for up to its timeout, and Jedis closes a lost worker's idle connections
one by one under its write lock, so that wait grows with the number of lost workers. With a timeout of 1 ms on idle connections it took 0.58, 0.74 and 0.78 s, at half the read rate.

`fetch` missed the target twice, with 1.30 and 1.67 s at a zone's loss on the loaded host. Each aborted request costs it a TLS connection, which is the likely cause; it was not profiled.
`docs/stock-clients.md` has the final table.
