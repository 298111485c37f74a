# Bounding what clients can hold

## Problem

680 connections without a token, each with 16,000 headers of four bytes, ended a leader with `OutOfMemoryError`. `query.max-buffered-size` counted 64 KB for each, and the parsed headers took over 1 MB.
Connections that got status 401 once a second also counted as active, so they kept every slot.

Reading the pipeline showed more of the kind. Each row but the third has a test that fails on c92d8e4.

| Input | What the budget missed | Now |
|---|---|---|
| Short headers or trailers | Their objects | 160 bytes each, and at most 100 |
| One answered request with a line of 190 KB | Netty's line buffer never shrinks | A connection is charged for its largest request |
| A body in parts of one byte | Each part retained a read buffer of 4 KiB | Parts are copied |
| A pipeline behind an unread reply | Each flush reset the count, while the parsed requests stayed queued | The protocol handler reports what it retains |
| Requests for a route that blocks | A copy of each in an unbounded queue, also after a disconnect, and a thread for each listing | 4 MiB per route, and four running `GET`s |

## Options

A limit on headers alone fixes only the reported input. One queue for all routes would let requests without a token displace the admin API. A small limit on connections without a token
would close the handshakes of 2,000 clients that reconnect together. So those connections share `query.max-connections`, never gain rank and have a deadline. `POST`s are not limited to four, because a drain holds its request until it ends.

## Measurement

A secured coordinator and a worker had `-Xmx204m`, the heap of a worker with 512 MiB. Each input came on 3,600 connections, one input after the other, on a busy machine. A client with a token got status 200 after each, and no attempt started.

| Input | Coordinator: resident MB, threads, descriptors | Worker |
|---|---|---|
| None | 336, 79, 241 | 277, 73, 146 |
| 16 KB of an incomplete TLS hello | 409, 84, 1,741 | 350, 73, 1,646 |
| 99 headers, incomplete | 468, 80, 2,433 | 398, 55, 2,338 |
| 16,000 headers | 486, 77, 241 | 355, 55, 146 |
| 500 requests for `/openapi.json`, unread | 523, 82, 265 | 384, 55, 170 |
| 70 KB of an incomplete RESP request | 586, 79, 425 | 379, 55, 330 |
| An admin listing with a parameter of 50 KB | 597, 80, 457 | 431, 55, 362 |

Only the heap and direct memory were capped. The kernel's receive buffers are bounded by the number of connections alone.
