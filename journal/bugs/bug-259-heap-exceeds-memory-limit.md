# Bug 259: the heap ignores `worker.memory-limit` (open)

Found by an independent tester (a model), with `large_events_exceed_memory_limit.py`. 1,500 events of 2 MB took workers with a limit of 1 GiB to 2,275 MiB, in 2 of 2 runs. With `-Xmx400m` they stayed under 600 MiB.

**Cause.** `conf/worker.jvm` sizes the heap from the machine or the container. Large arrays grow it as garbage, and `MemoryLimits` takes that growth from the memory of the state and the backups.

No fix has been tried. `WorkerHeapIT` is an expected failure.
