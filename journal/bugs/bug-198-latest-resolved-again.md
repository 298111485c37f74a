# Bug 198: `latest()` skipped input silently

Found by two independent testers (models): after `restore --empty`, after a restore from before the source was added, and on a topic for which the job was waiting.

**Cause.** The resolved offsets were only the first position, so a restore resolved them again. The leader did not remember that the topic had been absent.

**Fix.** A position keeps its `start_offset`, which workers return with each checkpoint; those of 0.3.0 keep it as an unknown field.
A restored state that lacks a source with the latest or committed offsets starts where the replaced state did. Any start that would skip input of the replaced state needs `--skip-missing-input`, also with `--empty`.
A state whose job had the source, but no split yet, reads the later splits from their beginning.

A connector reports absent input with `MissingInputException`. The leader then writes an empty object, and `latest()` is that input's beginning for every later leader too.
The object's name includes the source's URI, because the usual absent topic is a misspelled one, and the corrected one must start at its end.
The first version wrote it before the cluster had its ID, so only the same leader knew of the wait. The real script passed, and the scenario with a restart did not.

**Cost.** Up to 12 bytes in each such position. A source that 0.3.0 has started has no recorded start: such a restore is refused until the job has other starting offsets or the operator confirms it.
`inspect --positions` prints `details` for these positions.

**Test.** `RestoredBoundsTest`, `InputRangeScenarioTest.checkpointsKeepTheResolvedStart` and `latestOffsetsOfAnAwaitedTopicAreItsBeginningOnTheNextLeader`. `InputRangeIT` expected the skip, and now expects the records.
On real processes: `restore_empty_with_starting_offsets.py`, `restore_skips_input_of_added_source.py` and `latest_start_before_topic_exists.py`.

A second tester (a model) showed with `empty_restore_ignores_starting_offsets.py` that the first fix made `restore --empty` read the whole history of another topic, because no recorded start matched it.
Such a source now resolves its start again, after a confirmation (`RestoredBoundsTest.resolvesTheStartAgainIfTheReplacedStateHasReadAnotherTopic`).

Still open, as bug 261: a position does not record which `StartingOffsets` gave its start, so a change from `timestamp(...)` to `latest()` repeats the earlier start.
Letting `--skip-missing-input` resolve it again was rejected: that option is also needed after retention, and would then bring this bug back.
