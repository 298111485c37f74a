# What a former leader can still write

## Problem

A leader can pause between any check and the write that follows it, and a store can apply a request minutes after it was sent. Bugs 166 to 168 and 170 were such writes.
Only the Raft log and the sinks fence a former leader. The stores have no conditional write in common.

## Options

| Option | Result |
|---|---|
| Check the term or the owner before each write | The pause can follow the check |
| Interrupt the operations at the end of a term | A paused process runs its write before it learns that |
| Conditional writes | Not in every S3 server or shared file system, and no help against a deletion |
| **Make each late write harmless** (C11) | Chosen: a name of its own, or content that a committed entry has fixed, and no deletion that a committed entry has not released |

## Every write and deletion of a coordinator

The list is from a search for the calls of `CheckpointStore`, `SinkPublisher` and `SplitEnumerator` that change something. The reasons are from reading the code, unless a test is named.

| Write | Why a late one is harmless |
|---|---|
| Manifest of checkpoint 0 | The name has the term |
| Manifest of a checkpoint or a snapshot | One leader allocates its ID. If it did not commit, it is still a consistent state, and a takeover finds it before it can complete (C8) |
| Manifest of an adopted upload | **Was unsafe.** Both leaders wrote one name, and the former one could name a parent that retention had deleted since. The adopter now adds its term to the attempt in the name, and a listing prefers the higher one. `StoreFaultScenarioTest.leaderThatAdoptsAnEntryWritesItsManifestUnderAnotherName` |
| Objects, segments and manifest of an import | The names have its ID. The manifest **was unsafe** without the log, and is now cancelled: bug 170 |
| Cancellation of an import | It states a committed fact that stays true |
| Copies of a predecessor's rejected records | **Were unsafe:** bug 166 |
| Dropped splits | **Were unsafe:** bug 166. A failed restore's object only makes later restores more cautious |
| Jar | The name has the term and a random number |
| Catalog, replay, refusals | Random names, which count once the log has them. **Unsafe** without the log: bug 168 |
| Marker of a committed catalog, a sink's start or a savepoint | Empty, and written after the fact that it states |
| File of rejected records | A committed checkpoint fixes its content. The catalog hides the lines that were removed since |
| Compaction of such a file | It blanks only lines that a committed catalog has removed, and the present catalog hides any that it brings back |
| File of set-aside output | **Was unsafe.** A sink confirms a checkpoint that it already has, so a former leader could store fewer records than its successor had omitted. A log write between the publication and the file now proves the selection. `OutputPublisherTest.deposedLeaderStoresNoOmittedRecords` |
| The same, in a restore without the log | It reads all refusals after the sink's progress, and each is stored before it is used. So it has the published selection, or its publisher is fenced |
| Output to a sink | The sink fences earlier publishers, and skips a checkpoint that it has |
| Savepoint | **Was unsafe:** bug 167. Its segments keep their names and their content |
| Probe of a savepoint's location | Nothing reads it |
| Owner record | The name has the leader's random ID. A late one of the same cluster is deleted at the next renewal. One after a takeover **was unsafe:** bug 169 |
| Fence of a takeover, challenge | Random names. A fence that remains stops the owner from saving, and status says so |
| Offsets for a consumer group | They are those of a durable checkpoint, and the job never resumes from them. A late commit lowers them until the next one |

| Deletion | Why a late one is harmless |
|---|---|
| Old checkpoints' objects and segments | The log has discarded every checkpoint that refers to them, and no later one can (K4) |
| Aborted checkpoints | The log has ended their IDs |
| Segments of a failed import | Its own directory, before its commit |
| Jars | Unused ones of this or an earlier term. A successor writes its own |
| Files of rejected records, catalogs, replays, refusals | A committed catalog or publication has released them |
| Owner records | Only listed names, which are never written again. An owner whose record is missing writes another |
| Challenges | Only a running owner deletes another's, which makes a takeover fail safely |
| Workers' probes | A worker writes its probe again |

## Two log writes for one restore

`--discard-unpublished-output` was a second entry after the restore's. An election between them left the output to be published. From feature level 2 on, the restore's own entry discards it: `FormerLeaderTest.restoreDiscardsOutputInTheEntryThatCommitsIt`.
At level 1, the state machine must equal that of 0.3.0, so the window stays. The command then fails, and nothing is lost or repeated.

## The simulation

The cluster simulation replaces restores by a model, and `RestoredRecordsModelTest` runs the real procedure. It now also pauses a leader after a random write of a restore, lets the successor restore something else and reject records, and then continues the first.
