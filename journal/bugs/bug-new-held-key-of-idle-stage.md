# Bug new: a held key of a formerly idle stage made a fallback refuse all keys

**Found by** a tester (a model), on real processes, in two of two runs. It was a regression of the wait for a later stage's timers.

**Symptom.** A window stage merges a busy source with a stage on a sparse one, which holds an event. After a restart, no key was answered until an operator acted.

**Cause.** The window stage had passed the other stage while that was idle. The replay limited it to the held key's watermark, which was below the lost one.

**Fix.** A stage that forwards idleness records at each barrier the watermark that it had forwarded, or that it was idle. At the end of its replay, it marks a held key as awaited only if it had let later stages pass that key's limit after the key's first call.
Only awaited keys limit them. An event that arrived after the lost checkpoint is never awaited. The mark is in the key's header, so a second recovery keeps the wait.
Comparing only the lost and the present limit was discarded: an event from before the idle period that fails only in the replay would have become late.

**Cost.** Up to 8 bytes for such a stage in each barrier of the history, and one byte in a held key's header.

**Test.** `DataflowFallbackHeldKeyTest`: an event, a timer and new input that must not be awaited, and an event that must.

**Rerun.** On real processes, all keys were answered after 4.2 s, and after 3.6 s if only the workers restarted.
