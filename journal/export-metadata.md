# Where an export keeps what is not a key

An export had keys and offsets. A savepoint also has the job time, watermarks, whole positions and rejected records, and dropping them lost keys and events (bugs 194 and 195).

| Option | Result |
|---|---|
| A header line in the export | Rejected. The documented format gives every line a stage and a key, and readers rely on that |
| A second file beside the export | Rejected. A pipe or a renamed file loses it silently |
| `updated_at` converted to the wall clock | Rejected. Keys would age while the files wait for their restore, and a second export would differ |
| Refusing such savepoints | Rejected. Every job with event time has watermarks |
| **Further fields on the existing lines** | Chosen. The job time is on each key's line, and the rest on each line of the positions |

Watermarks belong to the positions: lines that an operator writes anew have none, and event time then starts with that input. They are repeated on each line, because operators remove the lines of deleted files.
A job without any of these features prints the same positions as before.

Rejected records can be millions, and `restore --positions` reads the same file. So the lines name the savepoint that has them, and the import copies its object.
