# Sparse queries and reconnections

A small worker's 300 queries/s over TLS cost 49-53 ms/s on the fleet, and the view watchdog 4 more. Valkey took 19 without TLS. Of our 50, the kernel had 17, BoringSSL 5 and the read 4,
so the limit for this design is about 26. The rest was Netty, two monitors, and 4 ms of witness requests for the benchmark's raw RESP readers. Buffer budgets and unused subscriptions had under 0.2%.

| Change | Gain | Measured |
|---|---|---|
| Event loops postpone a `timerfd` every 20 ms, and the watchdog runs only if it expires or reads took long | 51 wake-ups/s became 1-2, and up to 20 where reads are preempted. Postponing costs 2% of the query thread | Fleet and one machine |
| The CPU clock is read only for a view whose reads took long by the wall clock | 3% of the thread | Fleet profiles |
| `schedstat` stays open | 5% | The same |
| Transparent huge pages | 5-10% of every thread, for about 20 MB | Workers of one cluster on an overloaded machine, two runs |
| Not kept: calling BoringSSL without `SSLEngine` (0b4ec11d) | 5-7% of the thread, where 13% was expected. It needs a private field of Netty | The same, one run |
| Not kept: `epoll_wait` without a timeout; another allocator; huge pages for `malloc` | None | The same |

A query is now one wait, one read and one write. With [the cache](aot-cache.md) the thread takes 37 ms/s on the fleet's quiet machines. **The target of 30 is missed**, and what remains is spread over Netty's pipeline.

## The Java client's idle threads

With 2,000 clients that do not share threads, `benchmarks/witness/run` showed 432-476 µs of client CPU time per query, against 328-357 for c92d8e4. The witness was the wrong suspect, and
cancelling the stall check after a timely answer did not close the gap. Counting wake-ups did: 8.7 per query against 6.1. Netty's NIO loop wakes up every second unless it has a timer, and the old
client always left a 10 s timer behind. With an hourly timer the cost is 187-194 µs against 331-354, in three pairs of simultaneous runs on an overloaded machine.
One client at 2,000 queries/s took 76-87 µs against 62-93, which that machine cannot separate.

## Reconnection

The guess that sessions were not resumed was wrong: certificates had 1% of a reconnecting client's time. The cost is cold Java code and key shares: 2-6.5 ms per connection on the client and 2.5 on the worker.
A worker gets tens of connections, but a client process opens hundreds on one or two threads, which interleaved them so that all finished last.
Handshakes now run on a pool with a thread per core. Milliseconds for 399 connections from a JVM that is told it has 4 cores, in alternating runs on an overloaded machine:

| I/O threads | First time, before | After | Resumed, before | After |
|---|---|---|---|---|
| 2, three runs | 1,347-1,691 | 855-1,034 | 466-569 | 330-414 |
| 1, two runs | 2,282-2,516 | 1,203-1,388 | 502-793 | 500-579 |
| 2, with BoringSSL on the class path, one run | 879 | 543 | 292 | 223 |

Resetting every connection on a fleet of 56 workers then had a recovery time of 0.59 s, against the target of 0.5. Offering only X25519 and TLS 1.3 would save another 15%, but Java 17 has no API to select groups for one connection.
