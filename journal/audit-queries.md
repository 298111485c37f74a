# Audit of the query server and the benchmarks

An independent review of the changes since `dc08642`: scheduled turns, key prefetch, slow views, io_uring by default,
`CompactAnswerParser` and the new benchmarks.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| Netty's aggregator answered while earlier requests still waited for their turn | A `GET` and an oversized `POST` got 413 and then 200, or only 413. A 417 did the same | `RequestAggregator` queues the 413 and ignores an unknown expectation (`HttpServerTest`) |
| Without free descriptors, io_uring's multishot accept failed in a loop | A whole core and 958,850 log lines in about 3 s; epoll wrote 6 | Single-shot accept: idle, 6 lines (`DescriptorLimitTest`) |
| Queries behind a blocked view were never refused, and kept the connections of departed clients open | 11,000 such clients exhausted `query.max-connections` for every view | A queued task expires after `query.max-queue-delay` (`SlowViewTest`) |
| A pause moved `RespFuzzTest`'s reads to a second thread | It failed with one injected pause of 60 ms | Its view never counts as slow |
| The query benchmark checked only the length and the key, which repeats the request | By reading: another parcel's value would pass | It checks that the first scan ID belongs to the parcel |

## No defect found

- **P4, P5, L4, K1, Q1**, by reading. Both paths check the lease after the read, with the lease's own clock. A connection
  has no turn while its slow read runs. The prefetch uses nothing that it loads.
- **Order and leaks.** About 8,700 random RESP and HTTP pipelines over a fast and a slow view, on io_uring, epoll and NIO, with and
  without TLS, ended by a half-close, a close request or a reset. No reply was lost or misordered, and no descriptor leaked.
  A client that does not read stops being read, and costs no CPU time.
- **Fallback.** With an injected failure of the third of four rings, the server used epoll, started 2 s later and leaked no ring.
- No test, oracle or checker of these modules was weakened.

## Open

- The generator's query threads now have a short time slice and a faster parser. The peers' generator has no short slice, and that
  of `dc08642` has neither, so a latency comparison with them also includes a difference in the generator.
- Netty logs a warning when over 4,096 completions are pending. All 9,500 connections of that test got their replies. A larger
  queue takes more locked memory, so the size stays.
- A `100 Continue` can precede the responses to earlier pipelined requests.
- Not checked: a real `RLIMIT_MEMLOCK` failure, because this kernel created rings even with a limit of 0; many workers on one
  machine; the effect of single-shot accept on the connection rate; and slow views under cluster faults.
