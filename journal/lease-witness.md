# Leases when a clock stops

## Problem

A test paused a worker for 8 s and then subtracted the pause from its `CLOCK_BOOTTIME`, as a hypervisor does to a guest. The worker had been replaced, but answered
for another 0.3 s. No local clock reveals such a pause, so the evidence must come from outside, and must be newer than the query.

## Options

| Option | Cost | Result |
|---|---|---|
| Compare the monotonic clock with the wall clock | None | Rejected: a hypervisor stops both |
| Ask a majority of the coordinators for each batch | Up to 60,000 requests/s for each of them on `peyto` | Rejected without a measurement |
| Wait for the next granted heartbeat | No message, but up to 60 ms | The fallback. A firewall or the loss of all witnesses then refuses no query |
| Read another worker's clock over its RESP port | TLS, connection limits, retransmission timeouts, and the witness's slow views | Not built |
| Read it over UDP, from a thread of its own | One round trip and two wake-ups per batch | Chosen for RESP, HTTP and pushes |
| A clock command before each batch of the Java client | A command without a reply, which also ends a run of prefetched reads | Not built |
| A reading as the last argument of each `KF.GET` | 14 bytes per read | Chosen for the Java client |

## The model

`models/lease-witness.pml` has 1.7 million states, and with its 7 broken variants takes 23 s. A first version with 6 ticks also held, in 24 million states. Two conditions are easy to miss:

- The earlier reading must precede the *earliest* heartbeat of the majority's grants. With different durations, that is not the grant that ends first.
- Local times must be compared strictly, because a whole pause can lie between two equal ones.

The code has one more check. A reading that seems over 100 ms old proves nothing, because a client's `System.nanoTime` stops while its laptop sleeps, and would then hide any pause.

## Measurements

`benchmarks/witness/run DISTRIBUTION` sends 2,000 queries/s, one at a time, so no two share a request. The last row has 2,000 clients with a connection each, and 300 queries/s in all.
Everything runs on loopback without TLS, so a real network adds its own round trip. Values are microseconds: the median and range of three alternating runs.
The machine's 32 cores had a load average of 25 to 41 from other work.

| Client | p50, c92d8e4 | p50 | Query thread's CPU, c92d8e4 | Query thread's CPU | Witness's CPU |
|---|---|---|---|---|---|
| `valkey-server` | 98 (43-111) | 104 (99-107) | 52 (32-58) | 55 (54-56) | |
| RESP | 122 (81-132) | 236 (200-238) | 73 (73-86) | 121 (100-127) | 49 (39-50) |
| HTTP | 121 (61-124) | 236 (212-248) | 80 (57-83) | 135 (118-138) | 51 (42-53) |
| Java | 212 (185-234) | 176 (166-223) | 72 (66-75) | 51 (50-72) | 0 |
| Java, 2,000 clients | 390 (373-390) | 406 (378-439) | 173 (172-173) | 171 (164-199) | 0 |

The last row lasts 12 s, so no connection is idle for the 30 s after which the drift allowance exceeds the lease. With exponential gaps of 6.7 s, about 1% of the reads would ask a node.

`keyflow chaos --faults stop-clock` found no violation in 4 faults, and 11 in one fault with `lease.trust-local-clock`. Linux cannot change a running process's monotonic clocks,
so the fault redefines `SystemClock` through the debugger.

## What remains

A witness bounds the lease, but does not correct the clock. `lag_ms` takes the length of a pause from the grants instead ([audit](audit-moves-and-guards.md)), and can still omit it for input that passes between a paused and a running machine.

## The client's connection after an outage

After a machine had been unreachable for 14 s, reads waited 6 to 8 s for TCP's next retransmission. Java's NIO has no `TCP_USER_TIMEOUT`, and a shorter limit on silence
would end slow reads. A silent connection now opens a second one as a probe, and ends if that is unanswered for 1 s.

A first version let the 500 ms check fire after every read. With 2,000 mostly idle clients, their threads then used 415 µs (363-415) per read against 370 (336-383).
The last reply now cancels the check, but that wake-up was a wrong guess at the cause: three more alternating runs, at a load average of 25 to 68 and with other changes in the build,
gave 475 µs (427-479) against 366 (314-453). One busy client used 80 µs (70-82) against 103 (101-105). The difference needs a quiet machine.
