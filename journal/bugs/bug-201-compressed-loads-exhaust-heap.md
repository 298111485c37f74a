# Bug 201: loads of cold keys that compress well exhausted the heap

Found by an independent tester (a model), with `compressed_cold_keys_exhaust_heap.py`: 400 cold keys of 4 MB each, and one event or one read for each.

**Cause.** The limits on loads counted a record's length in its segment, but the disk's thread decompressed it at once. A stub does not know the uncompressed size.

**Fix.**
- A read returns a `StoredRecord`, which stays compressed while it waits or is cached. So the existing limits count all its heap. The thread that uses it decompresses it, one at a time.
- A task makes about 4 MiB of keys hot ahead of the one that it has waited for, in the order of their use. Otherwise the same 2 GB would have gone into the state.
- It loads nothing while offloads are behind and make progress, as the sources do. That also covers due timers, unless the store is down, which is row 202.

The first version applied records in the order of their arrival. Each stop then loaded four arbitrary keys, and 46 of 100 became hot ahead of their events.

Storing the uncompressed size in each stub was rejected: it changes the state's format, and costs memory for every cold key.

- **Cost.** A task decompresses on its own thread, and a cached record is decompressed for each read. Not measured.
- **Tests.** `DataflowColdKeyTest` and `ColdRecordCacheTest.keepsRecordsCompressed`.
