package io.keyflow.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.Registry;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.RegisterWorkers;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.protocol.metadata.StartAttempt;
import java.util.BitSet;

/**
 * The state machine of an attempt. Each transition is one log entry, so every leader sees the same
 * phase:
 *
 * <pre>
 * any         → CATCHING_UP  StartAttempt: members roll back to the latest checkpoint and replay
 * any         → STOPPED      StartAttempt without members
 * CATCHING_UP → SERVING      RegisterWorkers: the last member has caught up (R2)
 * </pre>
 *
 * A handoff ({@link HandoffTransitions}) starts in SERVING and leaves the phase unchanged. Each
 * method returns whether its command has an effect.
 */
record AttemptTransitions(ClusterMetadata current, ClusterMetadata.Builder next) {
  enum Phase {
    /** No worker owns a key group. */
    STOPPED,
    /** The members that have registered answer queries while they hold a lease. */
    CATCHING_UP,
    SERVING
  }

  static Phase getPhase(ClusterMetadata metadata) {
    Attempt attempt = metadata.getAttempt();
    if (attempt.getAssignment().getWorkersCount() == 0) {
      return Phase.STOPPED;
    }
    return metadata.getRegistry().getUnregisteredWorkers().isEmpty()
        ? Phase.SERVING
        : Phase.CATCHING_UP;
  }

  boolean startAttempt(StartAttempt command) {
    if (command.getAttempt() != MetadataQueries.getNextAttempt(current).value()
        || current.getCheckpointsCount() == 0) {
      return false;
    }
    Attempt previous = current.getAttempt();
    // Null if a handoff has switched since the proposal. The leader then plans again.
    Assignment assignment =
        AssignmentUpdates.applyUpdate(
                MetadataQueries.getEpoch(current).value(),
                previous.getAssignment(),
                command.getAssignment())
            .orElse(null);
    if (assignment == null || (current.getSuspended() && assignment.getWorkersCount() > 0)) {
      return false;
    }
    if (isPlanOutdated(command)
        && (command.hasJob() || !new ReplicaIndex(current).canRestore(assignment))) {
      return false; // A plan for the present copies may need no fallback (M4).
    }
    long epoch = MetadataQueries.getNextAttemptEpoch(current).value();
    next.clearHandoff()
        .clearRetainedWorkers()
        .setLastEpoch(epoch)
        .setAttempt(
            Attempt.newBuilder()
                .setEpoch(epoch)
                .setNumber(command.getAttempt())
                .setAssignment(assignment)
                .setRestoreCheckpoint(MetadataQueries.getDurableCheckpointReference(current))
                .setCause(command.getCause())
                .setStartTimeMillis(command.getStartTimeMillis()));
    new ReplicationTransitions(current, next).selectRestoredCheckpoint(command);
    if (command.hasJob()) {
      new JobTransitions(current, next).changeJob(command);
    }
    if (command.hasSplitChanges()) {
      next.setInput(MetadataQueries.applySplitChanges(next.getInput(), command.getSplitChanges()));
      if (next.hasReplicatedCheckpoint()) {
        ReplicatedCheckpoint.Builder replicated = next.getReplicatedCheckpointBuilder();
        replicated.setInput(
            MetadataQueries.applySplitChanges(replicated.getInput(), command.getSplitChanges()));
      }
    }
    BitSet unregistered = new BitSet();
    unregistered.set(0, assignment.getWorkersCount());
    updateRegistry(unregistered);
    return true;
  }

  private boolean isPlanOutdated(StartAttempt command) {
    return command.hasPlannedReplicatedCheckpointId()
        && (command.getPlannedReplicatedCheckpointId()
                != current.getReplicatedCheckpoint().getCheckpointId()
            || command.getPlannedDurableCheckpointId()
                != MetadataQueries.getDurableCheckpointId(current).value());
  }

  boolean registerWorkers(RegisterWorkers command) {
    if (!isCurrentAttempt(command.getAttempt())) {
      return false;
    }
    BitSet unregistered = MetadataQueries.getUnregisteredWorkers(current);
    command.getWorkerIndexesList().forEach(unregistered::clear);
    updateRegistry(unregistered);
    return true;
  }

  private void updateRegistry(BitSet unregistered) {
    next.setRegistry(
        Registry.newBuilder()
            .setVersion(current.getRegistry().getVersion() + 1)
            .setUnregisteredWorkers(ByteString.copyFrom(unregistered.toByteArray())));
  }

  boolean isCurrentAttempt(long attempt) {
    return attempt == current.getAttempt().getNumber();
  }
}
