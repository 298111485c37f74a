package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.AddSplits;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompleteSnapshot;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.DiscardCheckpoints;
import io.keyflow.protocol.metadata.InitializeCluster;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.RecoveryRecord;
import io.keyflow.protocol.metadata.RelocateCluster;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.protocol.ownership.ClusterLocation;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Applies commands under the conditions that metadata.proto states. Enforces C1 to C4. */
final class MetadataTransitions {
  private static final int MAX_DRAINED_WORKER_COUNT = 4096;
  private static final int MAX_RECOVERY_COUNT = 20;

  private final ClusterMetadata current;
  private final ClusterMetadata.Builder next;
  private final AttemptTransitions attempts;
  private final HandoffTransitions handoffs;

  private MetadataTransitions(ClusterMetadata current) {
    this.current = current;
    this.next = current.toBuilder();
    this.attempts = new AttemptTransitions(current, next);
    this.handoffs = new HandoffTransitions(current, next);
  }

  /** Returns the next state, or empty if the command has no effect. */
  static Optional<ClusterMetadata> applyCommand(ClusterMetadata current, MetadataCommand command) {
    MetadataTransitions transition = new MetadataTransitions(current);
    if (!transition.applyBody(command)) {
      return Optional.empty();
    }
    OwnershipChanges.recordChanges(current, transition.next);
    return Optional.of(transition.next.build());
  }

  private boolean applyBody(MetadataCommand command) {
    return switch (command.getBodyCase()) {
      case INITIALIZE_CLUSTER -> initializeCluster(command.getInitializeCluster());
      case ALLOCATE_CHECKPOINT -> allocateCheckpoint(command.getAllocateCheckpoint());
      case COMPLETE_CHECKPOINT -> completeCheckpoint(command.getCompleteCheckpoint());
      case COMPLETE_SNAPSHOT -> completeSnapshot(command.getCompleteSnapshot());
      case CANCEL_CHECKPOINT -> cancelCheckpoint(command.getCancelCheckpoint());
      case COMPLETE_REPLICATION ->
          new ReplicationTransitions(current, next)
              .completeReplication(command.getCompleteReplication());
      case START_ATTEMPT -> attempts.startAttempt(command.getStartAttempt());
      case RAISE_LEASE_LIMIT -> raiseLeaseLimit(command.getRaiseLeaseLimit().getDurationNanos());
      case REGISTER_WORKERS -> attempts.registerWorkers(command.getRegisterWorkers());
      case ADD_SPLITS -> addSplits(command.getAddSplits());
      case DISCARD_CHECKPOINTS -> discardCheckpoints(command.getDiscardCheckpoints());
      case DRAIN_INCARNATION -> drainWorkers(List.of(command.getDrainIncarnation()));
      case DRAIN_WORKERS -> drainWorkers(command.getDrainWorkers().getIncarnationsList());
      case RECORD_RECOVERY -> recordRecovery(command.getRecordRecovery());
      case PUBLISHED_CHECKPOINT_ID -> markPublished(command.getPublishedCheckpointId());
      case RAISE_FEATURE_LEVEL -> raiseFeatureLevel(command.getRaiseFeatureLevel());
      case SUSPENDED -> setSuspended(command.getSuspended());
      case OUTPUT -> OutputTransitions.applyCommand(current, command.getOutput(), next);
      case LOCATION -> setLocation(command.getLocation());
      case RELOCATE_CLUSTER -> relocateCluster(command.getRelocateCluster());
      case START_HANDOFF -> handoffs.startHandoff(command.getStartHandoff());
      case CANCEL_HANDOFF -> handoffs.cancelHandoff(command.getCancelHandoff());
      case SWITCH_OWNERSHIP -> handoffs.switchOwnership(command.getSwitchOwnership());
      case FINISH_HANDOFF -> handoffs.finishHandoff(command.getFinishHandoff());
      case COORDINATORS ->
          CoordinatorTransitions.setCoordinators(current, command.getCoordinators(), next);
      case RECORD_HISTORY, BODY_NOT_SET -> false;
    };
  }

  private boolean initializeCluster(InitializeCluster command) {
    if (!current.getClusterId().isEmpty()) {
      return false;
    }
    next.setClusterId(command.getClusterId())
        .setJob(command.getJob())
        .setFeatureLevel(command.getFeatureLevel());
    return true;
  }

  private boolean raiseFeatureLevel(int level) {
    next.setFeatureLevel(level);
    return level > current.getFeatureLevel();
  }

  private boolean allocateCheckpoint(AllocateCheckpoint command) {
    if (!attempts.isCurrentAttempt(command.getAttempt())
        || command.getCheckpointId() <= current.getLastCheckpointId()
        || !handoffs.admitAllocation(command)) {
      return false;
    }
    next.setLastCheckpointId(command.getCheckpointId());
    if (command.getOnlyReplicated()) {
      next.setReservedCheckpointId(command.getCheckpointId());
      if (command.getHandoffEpoch() != 0 && !command.getKeepsPendingCheckpoint()) {
        next.clearPendingCheckpointId().clearPendingCheckpointAttempt();
      }
    } else {
      next.setPendingCheckpointId(command.getCheckpointId())
          .setLastUploadCheckpointId(command.getCheckpointId())
          .setPendingCheckpointTimeMillis(command.getTimeMillis())
          .setPendingCheckpointLogged(command.getLogged())
          .setPendingCheckpointHasKeptParts(command.getHasKeptParts())
          .clearPendingCheckpointAttempt()
          .clearReservedCheckpointId();
      if (command.getStartsSnapshot() || !command.getLogged()) {
        next.setPendingSnapshotId(command.getLogged() ? command.getCheckpointId() : 0);
      }
    }
    return true;
  }

  private boolean cancelCheckpoint(long checkpointId) {
    next.clearPendingCheckpointId().clearPendingCheckpointAttempt();
    return checkpointId == current.getPendingCheckpointId();
  }

  private boolean completeCheckpoint(CompleteCheckpoint command) {
    CompletedCheckpoint checkpoint = command.getCheckpoint();
    boolean isPending =
        checkpoint.getCheckpointId() == 0
            ? current.getCheckpointsCount() == 0 && current.getLastCheckpointId() == 0
            : checkpoint.getCheckpointId() == current.getPendingCheckpointId();
    if (!isPending
        || checkpoint.getAttempt() != MetadataQueries.getPendingAttempt(current).value()) {
      return false;
    }
    next.addCheckpoints(checkpoint).clearPendingCheckpointId().clearPendingCheckpointAttempt();
    next.clearRetainedWorkers();
    current.getRetainedWorkersList().stream()
        .filter(worker -> worker.getCheckpointId() > checkpoint.getCheckpointId())
        .forEach(next::addRetainedWorkers);
    OutputTransitions.setAsideResubmittedOutput(current, checkpoint.getCheckpointId(), next);
    if (command.getDropsReflectedInput()) {
      next.setDroppedInputCheckpointId(checkpoint.getCheckpointId());
    }
    if (command.getDiscardsUnpublishedOutput()) {
      markPublished(MetadataQueries.getDurableCheckpointId(current).value());
    }
    if (command.hasRemoveRecords()) {
      OutputTransitions.removeRecords(command.getRemoveRecords(), next.getOutputBuilder());
    }
    if (command.hasImportedJob()) {

      next.setInput(
              ResubmissionPositions.applyRestore(
                  InputPositions.applyRestore(command.getInput(), getReplacedInput(command)),
                  current.getInput(),
                  next.getOutput().getResubmissionsList()))
          .setJob(command.getImportedJob())
          .setMinAttempt(Math.max(current.getMinAttempt(), command.getMinAttempt()))
          .setSuspended(false);
    } else {
      // A split that was discovered while the manifest was being written keeps its start offset.
      next.setInput(InputPositions.addMissingSplits(command.getInput(), current.getInput()));
    }
    new JobTransitions(current, next).removeExpiredEntries();
    return true;
  }

  private boolean completeSnapshot(CompleteSnapshot command) {
    Optional<CompletedCheckpoint> entry =
        MetadataQueries.findCheckpoint(current, command.getCheckpointId());
    if (command.getCheckpointId() != current.getPendingSnapshotId() || entry.isEmpty()) {
      return false;
    }
    next.clearPendingSnapshotId()
        .setCheckpoints(
            current.getCheckpointsList().lastIndexOf(entry.get()),
            entry.get().toBuilder()
                .setSnapshotManifestName(command.getManifestName())
                .setSnapshotSizeBytes(command.getSizeBytes()));
    return true;
  }

  private InputPosition getReplacedInput(CompleteCheckpoint command) {
    if (command.getReplacedOffsetsCount() != command.getInput().getSplitsCount()) {
      return current.getInput();
    }
    InputPosition.Builder replaced = current.getInput().toBuilder().clearSplits();
    for (int index = 0; index < command.getReplacedOffsetsCount(); index++) {
      SplitPosition restored = command.getInput().getSplits(index);
      replaced.addSplits(
          command.getReplacedOffsets(index).toBuilder()
              .setId(restored.getId())
              .setIdentity(restored.getIdentity()));
    }
    return replaced.build();
  }

  private boolean addSplits(AddSplits command) {
    next.setInput(
        MetadataQueries.applySplitChanges(
            current.getInput(),
            SplitChanges.newBuilder().addAllAdded(command.getSplitsList()).build()));
    return true;
  }

  private boolean discardCheckpoints(DiscardCheckpoints command) {
    Set<Long> discardedIds = new HashSet<>(command.getCheckpointIdsList());
    long snapshotId = MetadataQueries.getLatestSnapshotId(current).value();
    discardedIds.removeIf(checkpointId -> checkpointId >= snapshotId);
    next.clearCheckpoints();
    for (CompletedCheckpoint checkpoint : current.getCheckpointsList()) {
      if (!discardedIds.contains(checkpoint.getCheckpointId())
          || MetadataQueries.hasUnpublishedOutput(current, checkpoint)) {
        next.addCheckpoints(checkpoint);
      }
    }
    return true;
  }

  private boolean drainWorkers(List<Long> incarnations) {
    Set<Long> drained = new LinkedHashSet<>(current.getDrainedIncarnationsList());
    if (!drained.addAll(incarnations)) {
      return false;
    }
    next.clearDrainedIncarnations();
    drained.stream()
        .skip(Math.max(0, drained.size() - MAX_DRAINED_WORKER_COUNT))
        .forEach(next::addDrainedIncarnations);
    return true;
  }

  private boolean recordRecovery(RecoveryRecord recovery) {
    int lastIndex = current.getRecoveriesCount() - 1;
    long lastAttempt = lastIndex < 0 ? -1 : current.getRecoveries(lastIndex).getAttempt();
    if (recovery.getAttempt() == lastAttempt) {
      next.removeRecoveries(lastIndex);
    } else if (current.getRecoveriesCount() == MAX_RECOVERY_COUNT) {
      next.removeRecoveries(0);
    }
    next.addRecoveries(recovery);
    return recovery.getAttempt() >= lastAttempt;
  }

  private boolean markPublished(long checkpointId) {
    if (checkpointId <= current.getPublishedCheckpointId()
        || checkpointId > MetadataQueries.getDurableCheckpointId(current).value()) {
      return false;
    }
    next.setPublishedCheckpointId(checkpointId);
    return true;
  }

  private boolean raiseLeaseLimit(long durationNanos) {
    next.setMaxLeaseDurationNanos(durationNanos);
    return durationNanos > current.getMaxLeaseDurationNanos();
  }

  private boolean setSuspended(boolean suspended) {
    next.setSuspended(suspended);
    return suspended != current.getSuspended();
  }

  private boolean relocateCluster(RelocateCluster command) {
    if (command.getMinCheckpointId() - 1 > current.getLastCheckpointId()) {
      next.setLastCheckpointId(command.getMinCheckpointId() - 1).clearReservedCheckpointId();
    }
    next.setMinAttempt(Math.max(current.getMinAttempt(), command.getMinAttempt()));
    markPublished(command.getDiscardedCheckpointId());
    OutputTransitions.adoptSinkProgress(current, command.getSinkProgressMap(), next);
    return setLocation(command.getLocation());
  }

  private boolean setLocation(ClusterLocation location) {
    next.setLocation(location);
    return true;
  }
}
