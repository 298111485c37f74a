# Nothing cold in a recovery

A recovery has about 200 ms from the start of the attempt to the first answer. Reading that path, and logging class loads on real processes, found these waits.
The host was overloaded throughout, so each change was timed by itself, and not as a part of a whole recovery.

| Wait | Change | Before | After | Measured |
|---|---|---|---|---|
| A seek waited for the pending fetch, or reconnected after an idle one | A spare connection per broker | median 29-33 ms, maximum 57 | 2.3-2.7 ms, 14 | 3 x 20 seeks, loopback broker without TLS, 2,000 records/s |
| A reader without splits had no metadata or connection | `maintainConnections` | 10-12 ms, 21 | 2.4-2.5 ms, 5 | The same, 3 x 10 readers in a warm JVM |
| The progress that ends a recovery waited for the message budget on each hop | An advance of 400 ms is sent at once | 65-72 ms | 7-8 ms | Simulated time from the last worker's plan, 200 workers, 3 losses |
| The lag was sampled every 20 ms | A sample after each poll, until the split is confirmed | 21-23 ms | 3-7 ms | The same, 5 workers |
| The first `hashCode` of a protobuf message built all descriptors | `ClassPreloader` | 170 classes, 250 ms | | One real recovery, on a worker without splits |
| Relays changed with the grid | Stored slots and spare relays | New connections | None | `TwoHopTopologyTest`, 25 to 1,000 workers |
| A client noticed silence after 100-200 ms | Two permanent watches | 100-200 ms | A push and one round trip | `QueryRouterTest` |

Not timed: the first fetch overlaps with the replay from memory; a worker without splits warms up its decoder; tables are built from ranges instead of bit sets;
nodes use BoringSSL; and during a broker's failure the reader asks for metadata every 32nd of the delay instead of every quarter, and skips the silent broker.

## Always connected, or connected at suspicion

The first plan was to connect and fetch when a worker is suspected. A killed process has no such phase, and 150 ms do not suffice for the 15 mutual TLS handshakes that
would fall on the neighbour of a lost relay. Idle connections cost a ping every 30 s. Fetching ahead would save nothing but a transfer, because R2 needs an end of
the partition that was observed after the attempt started.

A worker's position used to be the middle of its largest range of key groups, which moves when it gains some. A hash of the name is stable, but gives relays very unequal
shares. So the assignment stores slots. The true grid also makes first-hop links mutual: 200 workers have under 29 links each, and under 45 connections with the spare ones.

**A wrong guess:** metadata probes can always use the spare connection. Kafka's client refuses all requests while it needs an update, and asks only on connections with a
broker's own ID. With a silent bootstrap server the reader then never started, which `PartitionIsolationTest` showed.

## Clients

A permanent watch of every worker would cost 2,000 x 200 messages per change. Two per client, on different hosts, cost 4,000. Refused reads already waited for a push.

Clients do not connect to new owners ahead. Those are survivors, to which a busy client has connections; an idle one connects when the table moves its reads, which is before
the owner serves. 2,000 clients connecting to every new owner would put their handshakes into the replay.

## Classes

`ClassPreloader` covers named classes. About 30 lambdas of a worker, and 12 of a client, are still linked in the first recovery, because only running a call site links it.
A client's are linked while it waits for the owner. Kafka's response buffers, of up to 4 MiB, can also be allocated then. [The ahead-of-time cache](aot-cache.md) came later.

## The replay buffer

With a barrier every 250 ms, the buffer has one interval per barrier, each closed exactly at its barrier, so that a replay continues across them. Segments no longer start small,
because an attempt now closes the open one. When the buffer is full it evicts from the middle: the newest intervals serve the usual recovery, and the oldest a fallback.
Positions are compared without their regain offsets, which a fallback adds.
