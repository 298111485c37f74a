package io.keyflow.coordinator.restore;

import java.util.List;

/**
 * A committed restore.
 *
 * @param skippedInput every position that was moved past missing input, with what is lost
 * @param movedPositions every position that the operator has replaced by another
 * @param rereadInput the offsets that the replaced state reflected and the restored one does not
 * @param keptRecordCount what was held of dropped splits and skipped input, and the rejected
 *     records of a savepoint, of skipped input and of a cluster whose log is lost, that the restore
 *     has stored
 * @param stateChanges what the job adds to, converts in and drops of the restored state
 */
public record RestoreResult(
    long checkpointId,
    long sourceCheckpointId,
    List<String> skippedInput,
    List<String> movedPositions,
    List<String> rereadInput,
    long keptRecordCount,
    List<String> stateChanges) {
  RestoreResult withRereadInput(List<String> ranges) {
    return new RestoreResult(
        checkpointId,
        sourceCheckpointId,
        skippedInput,
        movedPositions,
        ranges,
        keptRecordCount,
        stateChanges);
  }

  RestoreResult withStateChanges(List<String> changes) {
    return new RestoreResult(
        checkpointId,
        sourceCheckpointId,
        skippedInput,
        movedPositions,
        rereadInput,
        keptRecordCount,
        changes);
  }
}
