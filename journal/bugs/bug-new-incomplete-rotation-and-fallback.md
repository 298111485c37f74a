# Bug new: A fallback after a rotation that destroyed a served line refuses all keys (intended)

**Found by** an independent tester (a model), on real processes.

**Symptom.** A line is written and read between the copy and the truncation of a rotation. All workers are then killed before the next saved checkpoint. No key is answered.

**Why it stays.** A completed checkpoint had that line, and now neither a worker, the store nor a file has it. The log has only offsets, so any key can be the affected one. Each answer could have less than that checkpoint, which R2 forbids. The guarantees now list the assumption.

**Test.** `IncompleteRotationIT`, on real processes: queries are refused, and status names the file and `keyflow restore --skip-missing-input`. After that command, the count is exactly that of the remaining lines, and new lines are read.
