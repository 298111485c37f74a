# Bug new: a fallback lacks the first times of calls

**Found by** developers and independent testers (models). It is open as `fallback-unknown-times`, and the docs list its cases.

| Case | Attempt |
|---|---|
| A file was rotated | [Fixed](bug-new-rotation-clears-history.md) |
| The job had been idle | [Fixed](bug-new-fallback-of-idle-job.md) |
| A second recovery, while a stage with short timers still waited for input | Fixed by [the ordered replay](bug-new-fallback-later-stage-timers.md) |
| No history, or one with omitted barriers | No fix is possible from the stored data. Runs with a key's event before and after its expiry leave the same checkpoints |
| A long interval between barriers, or a timer shorter than one | Such a key kept its recorded times, and its timers fired before an event only if they were due at the earlier barrier. All fallback tests passed, and a wait of 7 s ended. It was undone, because an event then sees a processing time beyond a timer that has not fired, which jobs may rely on never to happen |
| A second recovery after keys have been applied | Not tried. Checkpoints would need each key's latest time |

**A refusal of 6.7 s** in a job with timers, TTL and windows in many stages was reported without a script, and was not reproduced. A similar job served after 0.9, 1.4 and 2.0 s. Three causes of such a wait are known: [fixed deadlines](bug-new-fallback-awaits-deadlines.md) and an idle job, which are fixed, and a timer shorter than a barrier interval.

**Tests.** The expected failures of `DataflowFallbackClockTest`.
