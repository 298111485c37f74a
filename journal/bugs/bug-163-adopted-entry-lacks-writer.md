# Bug 163: a new leader saved an entry without a drained writer's object

**Found by** an independent tester (a model), on real processes.

**Symptom.** A checkpoint counted as saved with `size_bytes: 0`. None of its 100 output records was published, and its restore lost a fifth of the events.

**Cause.** A leaving worker wrote another worker's part. The handoff ended before the entry was saved, and the next leader adopted the entry with the remaining workers. Their acknowledgements named no object, which also means "no changes". Only the old leader had known the routes.

**Fix.** Each acknowledgement has a `CheckpointPart`: the worker's key groups, the checkpoint on which its deltas build, its writer or the workers for which it wrote, and the trigger's number of participants.
`ManifestWriter` runs `CompletenessCheck` before the manifest of every entry and snapshot (D6). An incomplete upload is aborted without kept parts, and the next has all changes.
An adopted entry is also aborted if a worker of 0.3.0 names no object, so the fix holds at feature level 1. A leader of 0.3.0 keeps the bug.

| Other option | Why not |
|---|---|
| No leaving worker as a writer | Closes one path, and proves nothing |
| No adoption of entries | A large entry would be written again after each election (D5) |

**Cost.** One more entry after such an election, and a key group set in each acknowledgement.

**Test.** `CheckpointLogScenarioTest.newLeaderRepeatsAnEntryWhoseWriterHasLeft` fails without the check: the checkpoint has 548 of a key's 1,322 events. `CompletenessCheckTest` covers each rule.
