# `fallback-replays-rotated-file` (open)

- **Found by:** a tester (a model), on real processes: four of four runs.
- **Symptom:** Log files share a header line, the current one has only that line at the durable checkpoint, and it is rotated during a fallback. Keys are briefly answered as absent, or all queries are refused if the new file is shorter.
- **Cause, read in the code:** The durable position matches both files, and `ContentMatch.claimSplits` prefers the one with the same name. The replay's end offset is then applied to the new file.
- **Fix and test:** none is in the product yet.
