# Bug 104: a paused owner and backup left keys unanswered for 10 s

**Found by** an independent tester (a model), on real processes.

**Symptom.** The limit is 5 s. A killed worker's keys waited too.

**Cause.** Three rules used `recovery.majority-eviction-timeout`: for both copies, for a starved machine, and for two of three workers.

**Fix.** `PauseTimeouts` ends these waits after 3.2 s, or 4.2 s if backups can be promoted. Against cascades, it applies only to two workers, a tenth of all or one machine, and at most twice a minute.

**Cost.** A pause of 3 to 10 s now causes a rollback. A third such incident within a minute still waits 10 s.

**Test.** `PausedWorkerScenarioTest`. `RedundancyScenarioTest` demanded the 10 s, and now demands the new bounds.

**Rerun.** The paused workers' keys were unanswered for 3.3 s, and the killed worker's for 1.7 s.

## The third pause

A tester (a model) paused two of four workers three times in a minute, and the third recovery took 10.4 s, although all four had returned in between.
A cascade shrinks the cluster, so an eviction now stops counting once the cluster has its former size. `doesNotCountEarlyEvictionsWhoseWorkersHaveReturned` fails without that.

Three such evictions without a return or a replacement look like a cascade, so the third still waits 10 s. That is open as `third-pause-waits`, with an expected failure.

In a rerun, the three pauses left keys unanswered for 3.5, 3.5 and 3.3 s.
