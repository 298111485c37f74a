# Bug 253: after a swap of two sources' names, stored events were applied as the other input's (open for files)

Found by an independent tester (a model), with `held_event_goes_to_other_input.py`. A stage had two unnamed inputs of one type. After a deployment had swapped their sources' names with their bindings, a held and a rejected credit were applied as debits.

**Cause.** A stored event names its input by the sources before it, and that name decided before the event's partition did.

**Fix.** If the event's partition now belongs to another source alone, the two names are exchanged in its stored inputs first. If its source is gone and the partition's present source fed the other input, the two may have shared a topic, so the type is no evidence and the event stays held.

**What stays open.** The name of a file does not identify it: directories of dated files share their names, and positions of deleted files expire. Following the name would send an old record to an unrelated source without any deployment.
A fix needs the file's identity in held events, which 0.3.0 could not read, and in the workers' catalog of splits. `withInputName` avoids the bug for a stage's events.

- **Cost.** One binary search for each held event that is retried.
- **Tests.** `SwappedSourcesTest`, with an expected failure for files.
