package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.Registry;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.StartHandoff;
import java.util.Set;

/**
 * Applies the commands of a handoff under the conditions that metadata.proto states. Each method
 * returns whether its command has an effect. Enforces H1, H3 and H4.
 */
record HandoffTransitions(ClusterMetadata current, ClusterMetadata.Builder next) {
  boolean startHandoff(StartHandoff command) {
    if (current.hasHandoff()
        || !MetadataQueries.isServing(current)
        || command.getEpoch() != MetadataQueries.getLastEpoch(current).value() + 1) {
      return false;
    }
    Assignment assignment = current.getAttempt().getAssignment();
    Assignment target =
        AssignmentUpdates.applyUpdate(
                MetadataQueries.getEpoch(current).value(), assignment, command.getTarget())
            .orElse(null);
    if (target == null) {
      return false;
    }
    next.setLastEpoch(command.getEpoch())
        .setHandoff(
            Handoff.newBuilder()
                .setEpoch(command.getEpoch())
                .setPhase(Handoff.Phase.PHASE_PREPARING)
                .setTarget(target)
                .setCause(command.getCause()));

    return true;
  }

  /** Returns whether the allocation may proceed, and commits the handoff if it is its barrier. */
  boolean admitAllocation(AllocateCheckpoint command) {
    if (command.getHandoffEpoch() == 0) {
      return current.getHandoff().getPhase() != Handoff.Phase.PHASE_COMMITTED;
    }
    if (!isInPhase(command.getHandoffEpoch(), Handoff.Phase.PHASE_PREPARING)) {
      return false;
    }
    next.getHandoffBuilder()
        .setPhase(Handoff.Phase.PHASE_COMMITTED)
        .setCheckpointId(command.getCheckpointId())
        .setOnlyReplicated(command.getOnlyReplicated())
        .setLogged(command.getLogged())
        .setSnapshotBaseId(MetadataQueries.getLatestSnapshotId(current).value())
        .setBaseCheckpointId(MetadataQueries.getDurableCheckpointId(current).value());
    return true;
  }

  boolean switchOwnership(long epoch) {
    if (!isInPhase(epoch, Handoff.Phase.PHASE_COMMITTED)) {
      return false;
    }
    Assignment target = current.getHandoff().getTarget();
    Set<Long> remaining = AssignmentUpdates.indexByIncarnation(target).keySet();
    next.getHandoffBuilder()
        .setPhase(Handoff.Phase.PHASE_SWITCHED)
        .setPreviousEpoch(MetadataQueries.getEpoch(current).value())
        .addAllLeavingWorkers(
            current.getAttempt().getAssignment().getWorkersList().stream()
                .map(WorkerAssignment::getWorker)
                .filter(worker -> !remaining.contains(worker.getIncarnation()))
                .toList());
    next.getAttemptBuilder().setEpoch(epoch).setAssignment(target);
    next.setRegistry(Registry.newBuilder().setVersion(current.getRegistry().getVersion() + 1));
    return true;
  }

  boolean cancelHandoff(long epoch) {
    return isInPhase(epoch, Handoff.Phase.PHASE_PREPARING) && endHandoff();
  }

  boolean finishHandoff(long epoch) {
    if (!isInPhase(epoch, Handoff.Phase.PHASE_SWITCHED)
        || (MetadataQueries.isHandoffAwaitingCheckpoint(current)
            && !ReplicaIndex.isHandoffReplicated(current))) {
      return false;
    }
    // A leaving worker without output can hold the only copy of another's, so all stay (M7).
    if (MetadataQueries.listLeavingWorkers(current).stream()
        .anyMatch(worker -> ReplicaIndex.hasUnsavedOutput(current, worker))) {
      for (WorkerDescriptor worker : current.getHandoff().getLeavingWorkersList()) {
        next.addRetainedWorkersBuilder()
            .setWorker(worker)
            .setHandoffEpoch(epoch)
            .setCheckpointId(current.getHandoff().getCheckpointId());
      }
    }
    return endHandoff();
  }

  private boolean endHandoff() {
    next.clearHandoff();

    return true;
  }

  private boolean isInPhase(long epoch, Handoff.Phase phase) {
    return current.getHandoff().getEpoch() == epoch && current.getHandoff().getPhase() == phase;
  }
}
