# Bug 200: one `toList` of a long cold list ended every worker in turn

Found by an independent tester (a model), with `long_list_read_stops_workers.py`: a list of 200 MB, a heap of 400 MiB, and one event that reads the list.

**Cause.** `ListPrefixLoader` kept every chunk on the heap, and then joined them in a doubling buffer: up to four times the list. The join ran outside the job's call, where a lack of heap is fatal. The limit of 256 MiB did not depend on the heap.

**Fix.** The call that first reads the list allocates one buffer of the list's exact size, and each chunk is copied into it on arrival. A lack of heap therefore fails only that call. `ListLoadBudget` limits these buffers to a third of the heap for the whole process, because the repeated call needs a copy and the decoded elements. A list beyond that holds its key, with the remedy in the message.

The first version also failed a call while other tasks' lists took the budget. A second tester (a model) pointed out that a function can catch that, and that a policy can reject the valid event. Such a call is now abandoned and repeated after the read of one chunk, until there is room (`repeatsACallUntilOtherListsLeaveRoomForItsList`).

- **Cost.** None for a list that fits: it is copied less often. One of over a third of the heap now always holds its key.
- **Test.** `ListPrefixTest.failsOnlyTheCallThatReadsAListForWhichTheHeapHasNoRoom`.
