package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteReplication;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.protocol.metadata.StartAttempt;

/** Completes replicated checkpoints (M1), and selects the one that an attempt restores (M4, C3). */
record ReplicationTransitions(ClusterMetadata current, ClusterMetadata.Builder next) {

  /** Returns whether the command has an effect. */
  boolean completeReplication(CompleteReplication command) {
    ReplicatedCheckpoint base = current.getReplicatedCheckpoint();
    if (command.getAttempt() != current.getAttempt().getNumber()
        || command.getBaseCheckpointId() != base.getCheckpointId()
        || command.getCheckpointId() <= base.getCheckpointId()
        || command.getCheckpointId() > current.getLastCheckpointId()
        || command.getCheckpointId() < MetadataQueries.getDurableCheckpointId(current).value()) {
      return false;
    }
    next.setReplicatedCheckpoint(CheckpointDifferences.applyCompletion(base, command));
    if (command.getCheckpointId() == current.getLastCheckpointId()
        && current.getHandoff().getPhase() != Handoff.Phase.PHASE_COMMITTED) {
      next.setLastCheckpointId(command.getCheckpointId() + 1)
          .setReservedCheckpointId(command.getCheckpointId() + 1);
    }
    return true;
  }

  /** Selects the checkpoint of the attempt that {@code next} has, and cancels all later ones. */
  void selectRestoredCheckpoint(StartAttempt command) {
    Attempt attempt = next.getAttempt();
    var replicas = new ReplicaIndex(current);
    long restoredId = 0;
    if (!command.getDiscardsReplicatedCheckpoint()
        && (!command.hasJob() || command.getJob().hasCode())
        && replicas.canRestore(attempt.getAssignment())) {
      restoredId = current.getReplicatedCheckpoint().getCheckpointId();
      next.setReplicatedCheckpoint(
              replicas.applyRestore(attempt.getAssignment(), attempt.getEpoch()))
          .setAttempt(attempt.toBuilder().setReplicatedCheckpointId(restoredId));
    } else if (current.hasReplicatedCheckpoint()) {
      next.clearReplicatedCheckpoint()
          .setInput(
              InputPositions.applyFallback(
                  current.getInput(), current.getReplicatedCheckpoint().getInput()));
      ReplicatedCheckpoint lost = current.getReplicatedCheckpoint();
      next.setInput(
          ResubmissionPositions.addCatchUpPosition(
              next.getInput(), lost.getInput(), current.getOutput().getResubmissionsList()));
      next.setInput(InputPositions.advanceJobTime(next.getInput(), lost.getInput()));
    }
    next.clearReservedCheckpointId();
    if (current.getPendingCheckpointId() > 0 && current.getPendingCheckpointId() <= restoredId) {
      next.setPendingCheckpointAttempt(MetadataQueries.getPendingAttempt(current).value());
    } else {
      next.clearPendingCheckpointId().clearPendingCheckpointAttempt();
    }
  }
}
