# Bug: a restore that skipped input dropped its held events

**Found by:** A developer (a model), by reading.

**Symptom:** Events and source records that the replaced state held were neither in the restored state nor listed.

**Cause:** The restore looked only at stored rejected records.

**Fix:** It reads the held events of the replaced checkpoint, and lists those of skipped input as rejected records, unless the restored state holds them too.

**Cost and limits:** Such a restore reads both states twice more while the job is stopped, in batches of about 256 MiB off the coordinator's heap. Held events in a [damaged object](bug-new-restore-omits-damaged-state.md) are not kept. Held timers are replaced with their key's state, like all timers. A held event has only its split's name, so one of a file can become `ambiguous`.

**Test:** `RestoredRecordsTest`, `HeldEventRestoreIT`. Without the scan of held events, the latter failed on the count of kept records. On real processes, an empty restore, and restores of a savepoint with and without a lost log, ended with each event applied once.
