# Bug: a restore listed a record whose replay counted twice

**Found by:** A developer (a model), by reading.

**Symptom:** A record that was rejected before and after its source was renamed was kept twice, as was replayed output that was refused again. A record of a rotated file was judged by the file that had taken its name, if 0.2.0 had stored it or both files had one first line.

**Cause:** Records were compared, and their files found, by name.

**Fix:** Origins are compared under their split's latest names. Where the stored record cannot tell, the restore lists it as `ambiguous`, which only `rejected replay --kind ambiguous` applies.

**Cost and limits:** An operator decides about such records, also where no file was ever renamed.

**Test:** `RestoredRecordsTest`, `SkippedInputTest`. Not run on real processes.
