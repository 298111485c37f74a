# Bug new: the ordered replay exhausted the heap, and ran where it was not needed

**Found by** an independent tester (a model), on real processes. Both were regressions of [the ordered replay](bug-new-fallback-later-stage-timers.md).

| Symptom | Cause | Fix |
|---|---|---|
| With 410,000 events of one key and a heap of 200 MiB, a fallback ended the worker with an `OutOfMemoryError` | Sorting loaded all of a key's events as objects | Only their indexes and barriers are sorted, and the events are moved within the store |
| A TTL of 30 days in a later stage prolonged a fallback from 2.6 s to 8.9 s | Any TTL made the earlier stages defer every key | Only a TTL within the lost duration did. That [lost state](bug-new-long-ttl-expires-renewed-key.md) and was undone, so this is open as `fallback-slow-deferral` |

**Cost.** A deferred event is read once more.

**Test.** `DeferredKeysHeapTest`.

**Rerun.** The hot key, before a stage that reads the time, was served after 4.1 s without an error.
