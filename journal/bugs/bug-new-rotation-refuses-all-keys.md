# Bug new: A rotation made all keys refuse queries

Found by an independent tester (a model). It did so indefinitely if a line was read between a copy and its truncation, and to the end of a store outage after a rename.

**Cause.** Moving a position restarts the job from the store. It then had to regain an offset that the copy lacks, or could not load its state.

**Fix.** The leader requests a checkpoint, and moves a position once it is durable and the store is reachable.

**Cost.** A rotation takes one checkpoint longer. New files of that source wait for the end of a store outage.

**Test.** `SplitRenameTest`, which failed without the fix.

**Rerun.** Both cases pass on real processes.

**A second tester (a model).** If all copies of the state are lost before that checkpoint, the line exists nowhere, so keys are still refused. Status now names the remedy, which worked on real processes.

**A third tester (a model).** The rename of a file whose position was already saved needed no checkpoint. It stopped the job early in a store outage, or rolled it back at the outage's end. A move now waits for a reply of the store after its discovery, and for a saved checkpoint that began after the store's last failure. Demanding a new checkpoint for every move was tried first, and stopped rotations during a slow upload. `SplitRenameTest.keepsTheAttemptUntilACheckpointAfterAStoreOutage` shows both cases. On real processes, keys were refused for at most 0.4 s.
