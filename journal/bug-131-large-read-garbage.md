# Bug 131: readers of large values raise a worker's memory

**Open.**

- **Found by:** the measurements of [query-isolation.md](query-isolation.md).
- **Symptom:** In one run on real processes, 50 clients read lists of 0.2, 15, 55 and 70 MB for 12 s. The resident size rose from 602 to 1,537 MiB, and was 605 MiB again 8 s after they stopped.
- **Cause,** from reading: each large read allocates the copied state, the view's objects, the JSON and the envelope anew. Only one runs at a time, so the growth is garbage, up to the heap's limit. The kernel's send queues, which that entry also names, are already bounded with epoll.
- **Tried:** a concurrent collection before each large read. In one run each, the peak fell from 1,953 to 1,115 MiB, from a start of 590, and the answers of 55 MB fell from 41 to 23. It was dropped: half a gigabyte remains, and the effect of its pauses on leases is unknown.
- **Possible fix:** reuse those buffers, and send a value without decoding it.
- **Test:** `LargeReplyTest.reusesHeapAcrossLargeReads` is an expected failure. It covers only the query server's copy.
