# Bug new: a fallback with very many deferred keys exceeds 5 s

**Found by** a developer (a model), as the cost of [an earlier fix](bug-new-fallback-revives-expired-key.md). It is open as `fallback-slow-deferral`.

**Cause.** A deferred event is stored, sorted and deleted like a held one.

**Attempt.** In a profile, over a quarter of the keyed tasks' samples parsed the events' schemas or matched their inputs. Both are now skipped for events of the running job. With 200,000 keys that had expired and returned, the loss of two of three workers then took 6.2 s under the profiler, against 6.9 s before without it (one run each, 4 cores of a loaded machine). No method has over 3% of the remaining samples.

With the optimizing compiler it took 6.3 s. [The ordered replay](bug-new-fallback-later-stage-timers.md) has the same cost. A fix needs a cheaper store for deferred events, or sources that replay barrier by barrier.

Omitting the order before a long TTL [lost state](bug-new-long-ttl-expires-renewed-key.md), and was undone.

**Tests.** The expected failures `ReplayClockTest.leavesLittleWorkForTheEndOfTheInput`, which counts steps, and `DataflowFallbackOrderTest.defersNoKeyIfNoKeyOfALaterStageCanExpire`.
