# Bug 195: an export and an import dropped all of the input position but its offsets

Found by two independent testers (models). A held source record vanished, a removed source was read again from offset 0, and an ended bounded source read again.
The documents also listed the loss of watermarks and rejected records (`import-drops-rejected-records`).

**Cause.** `inspect --positions` printed only the next offsets of the job's sources, and the import stored only those. It also declared that the state lacked no rejected record.

**Fix.** A line has the whole stored position where the offset does not suffice, the stages' watermarks, and a reference to the savepoint's rejected records, which the import copies or refuses by name.
The import stores the positions beside the offsets, so a restore treats it like a savepoint with `--positions`. That needs no change of the coordinator, and the import has the format of feature level 1.
With the reference every line has its stored position: an independent tester (a model) showed that a restore otherwise listed replayed records again, as `ambiguous`.
Without the reference it claims nothing about rejected records, so a cluster's own stay replayable. [The options](../export-metadata.md) are in the journal.

**Cost.** The lines of jobs with event time, bounds, held or rejected records or removed sources have further fields, and a removed source has lines of its own. `POST /v1/restore` refuses those lines.

**Not carried.** The identity and the fingerprint of a position that has only an offset. They are resolved at the restore, as documented for `--positions`.

**Test.** `ExportRoundTripTest`. `keepsEveryFieldOfTheManifest` fails for a new field of the manifest that is neither carried nor listed with its reason.
On real processes: `import_drops_held_source_record.py`, `import_forgets_removed_source.py` and `export_import_drops_source_bound.py`.
