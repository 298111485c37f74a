# Bug 131: readers of large values raise a worker's memory

**Open. No fix was tried.**

- **Found by:** the measurements of [query-isolation.md](query-isolation.md).
- **Symptom:** In one run on real processes, 50 clients read lists of 0.2, 15, 55 and 70 MB for 12 s. The resident size rose from 602 to 1,537 MiB, and was 605 MiB again 8 s after they stopped.
- **Cause,** from reading: each large read allocates the copied state, the view's objects, the JSON and the envelope anew. Only one runs at a time, so the growth is garbage, up to the heap's limit. The kernel's send queues, which that entry also names, are already bounded with epoll.
- **Possible fix:** reuse those buffers, and send a value without decoding it.
- **Test:** `LargeReplyTest.reusesHeapAcrossLargeReads` is an expected failure. It covers only the query server's copy.
