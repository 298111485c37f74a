# Bug 204: a plain backlog stopped the job for good

Found by an independent tester (a model), with `async_backlog_fills_state.py` and `backfill_with_empty_partition_stops.py`. Neither needs a fault.

**Cause.** The pause for memory also stopped the work that would end it.
- It stopped all calls of `mapAsync`, although pending events can be what fills the state, and a held call can be what keeps a later join from freeing it.
- A paused source did not look at its splits, so an empty one never became idle, and no watermark passed it.

**Fix.**
- From 90% of the capacity, a task asks only for `NEW_INPUT`, which stops the sources but no calls. It asks for `SOURCES` from 92%, not counting up to 7% of pending events. Both values are known to workers of 0.3.0.
- A held call is retried in any pause for memory, with the events that have waited behind it. A `process` stage does the same.
- A paused source still samples its splits, and sends its watermark. A second tester (a model) found that the reader of files did not look at them without a poll; it now does (`JsonLinesSourceTest.followsTheEndOfAFileWithoutAPoll`).

| Option for the calls | Result |
|---|---|
| Never pause them | Results can be much larger than their events, and up to 128 MiB of those wait in each task. The attempt would fail for its memory, again and again |
| One call at a time during the pause | A service of 500 ms needs minutes for each resumption, and a fast one is not slowed at all |
| A new pause request | Workers of 0.3.0 cannot decode it, so it would not work before the level is raised |

- **Cost.** Results may use 2% of the capacity beyond the limit. If records in flight take a worker with pending events beyond 99%, the calls still wait for more memory.
- **Test.** `DataflowMemoryPauseTest`.
