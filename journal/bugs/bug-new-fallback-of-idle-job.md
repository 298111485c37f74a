# Bug new: a fallback of a job that had been idle omitted timeouts, or waited for timers

**Found by** a developer (a model), in the control runs of [another fix](bug-new-rotation-clears-history.md). It was part of `fallback-unknown-times`.

**Symptom.** After a restart of all nodes, up to 4 of 60 keys lacked a timeout that had fired, in five of six runs. In a unit test, one event with a timer of 7 s after 8 s without input kept queries refused for 6.7 s.

**Cause.** An idle job takes no replicated checkpoints, so the barriers around its next event are far apart. The event could have had any time between them: its key saw the present, and its timers were awaited.

**Fix.** A snapshot records until when the stage had no event, and the replay omits that period from the interval.

**Cost.** Two fields in `SnapshotTimes`, set only after 500 ms without events, and one comparison for each step of a task.

**Test.** `DataflowFallbackIdleTest`.

**Rerun.** No answer changed in three runs.

**After the fix.** A tester (a model) ran a job with two stages and gaps of 1.55 to 5.5 s between events. In one of six runs with the same seed, six keys of the second stage lacked a timeout that had been due 0.6 s before their next event. The build before the fix changed 39 answers in one run.
A guess is that the first stage's postponed timer falls after its barrier, with the next barrier over 1 s later. A script for that case passed nine of nine rounds, but `DataflowFallbackIdleTest` shows it as the open bug `idle-fallback-omits-timeout`.
