# Bug 131: readers of large values raise a worker's memory

**Open.**

- **Found by:** the measurements of [query-isolation.md](../query-isolation.md).
- **Symptom:** In one run on real processes, 50 clients read lists of 0.2, 15, 55 and 70 MB for 12 s. The resident size rose from 602 to 1,537 MiB, and was 605 MiB again 8 s after they stopped.
- **Cause,** from reading: each large read allocates the copied state, the view's objects, the JSON and the envelope anew. Only one runs at a time, so the growth is garbage, up to the heap's limit. The kernel's send queues, which that entry also names, are already bounded with epoll.
- **Tried:** a concurrent collection before each large read. In one run each, the peak fell from 1,953 to 1,115 MiB, from a start of 590, and the answers of 55 MB fell from 41 to 23. It was dropped: half a gigabyte remains, and the effect of its pauses on leases is unknown.
- **Tried next,** with lists of the same sizes and a start of 528 MiB, where two runs without a change peaked at 1,193 and 1,233 MiB. One thread that keeps its copy and JSON buffers: 1,054 MiB. `MinHeapFreeRatio=10` and `MaxHeapFreeRatio=30`: 1,139 MiB, and a small read waited for 691 ms instead of up to 303. Each ran once, and both were dropped.
- **Why they fail:** up to 438 MB were in use even after a marking cycle. One read holds four forms of the value at once, so much of the growth is not garbage.
- **Possible fix:** send a value in parts, without decoding it. A view that calls `toList` would still hold all elements.
- **Test:** `LargeReplyTest.reusesHeapAcrossLargeReads` is an expected failure. It covers only the query server's copy.
