# Bug 49: a late policy dropped records of a source without event time

Found by an independent tester (a model). An insert and a tombstone of `readChanges`, committed 6 s after their timestamps, were dropped.

**Cause.** The policy compared every record's timestamp with the watermark, which does not wait for such a source.

**Fix.** An event is late only if its own source declares event time. That is checked for each event behind the watermark, so it also holds in merged streams and later stages. A closed window cannot count such an event, and rejects it instead of dropping it.

**Cost.** None for events after the watermark.

**Test.** `TimeSemanticsTest.appliesALatePolicyOnlyToSourcesWithEventTime`.

**On real processes.** `changes_dropped_as_late.py` passed.
