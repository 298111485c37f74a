# Bug 104: a paused owner and backup left keys unanswered for 10 s

**Found by** an independent tester (a model), on real processes.

**Symptom.** The limit is 5 s. A killed worker's keys waited too.

**Cause.** Three rules used `recovery.majority-eviction-timeout`: for both copies, for a starved machine, and for two of three workers.

**Fix.** `PauseTimeouts` ends these waits after 3.2 s, or 4.2 s if backups can be promoted. Against cascades, it applies only to two workers, a tenth of all or one machine, and at most twice a minute.

**Cost.** A pause of 3 to 10 s now causes a rollback. A third such incident within a minute still waits 10 s.

**Test.** `PausedWorkerScenarioTest`. `RedundancyScenarioTest` demanded the 10 s, and now demands the new bounds.

**Rerun.** The paused workers' keys were unanswered for 3.3 s, and the killed worker's for 1.7 s.
