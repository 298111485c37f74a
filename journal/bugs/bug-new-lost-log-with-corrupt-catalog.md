# Bug: a corrupt catalog or replay prevented every restore after a lost log

**Found by** a tester (a model), by reading. It was then shown on real processes.

**Symptom.** The log was lost, and a catalog of rejected records was corrupt. `keyflow restore` failed with that object's name, also with `--skip-missing-input`. A test showed the same for a replay.

**Cause.** The code that reads the lost cluster's catalogs and replays did not skip damaged ones, as a restore with a log does.

**Fix.** A corrupt catalog is skipped, and a line is then omitted if any replay has its record. A corrupt replay is skipped too. It counts as missing input unless it was applied and swept.

**Cost and limits.** The restore reads each replay once more. With a corrupt catalog, a deleted record can be listed again, and a record is dropped if an equal one of its checkpoint was replayed without it.

**Tests.** `RestoredRecordsTest.restoreAfterALostLogSkipsACorruptCatalog` and `restoreAfterALostLogSkipsACorruptReplayOnlyAsMissingInput`.

**Rerun.** With a corrupt catalog and a corrupt applied replay, the restore succeeded and listed each record once.
