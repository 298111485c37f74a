package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.SplitTimes;
import io.keyflow.protocol.control.CheckpointReference;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.RetainedWorker;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.protocol.metadata.SplitMove;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Values derived from {@link ClusterMetadata}. */
public final class MetadataQueries {

  private MetadataQueries() {}

  /** Returns the latest durable checkpoint. Checkpoint 0 must have committed. */
  public static CompletedCheckpoint getDurableCheckpoint(ClusterMetadata metadata) {
    return metadata.getCheckpoints(metadata.getCheckpointsCount() - 1);
  }

  public static CheckpointId getDurableCheckpointId(ClusterMetadata metadata) {
    return metadata.getCheckpointsCount() == 0
        ? CheckpointId.NONE
        : new CheckpointId(getDurableCheckpoint(metadata).getCheckpointId());
  }

  public static CheckpointReference getDurableCheckpointReference(ClusterMetadata metadata) {
    CompletedCheckpoint latest = getDurableCheckpoint(metadata);
    return CheckpointReference.newBuilder()
        .setCheckpointId(latest.getCheckpointId())
        .setManifestName(latest.getManifestName())
        .build();
  }

  /** Returns whether the checkpoint is a snapshot, or an entry whose snapshot has completed. */
  public static boolean hasSnapshot(CompletedCheckpoint checkpoint) {
    return !checkpoint.getLogged() || !checkpoint.getSnapshotManifestName().isEmpty();
  }

  /** Returns the number of durable checkpoints after the latest snapshot. */
  public static int getLogLength(ClusterMetadata metadata) {
    return (int)
        metadata.getCheckpointsList().reversed().stream()
            .takeWhile(checkpoint -> !hasSnapshot(checkpoint))
            .count();
  }

  /** Returns the latest checkpoint that has a snapshot. Checkpoint 0 must have committed. */
  public static CompletedCheckpoint getLatestSnapshot(ClusterMetadata metadata) {
    return metadata.getCheckpoints(metadata.getCheckpointsCount() - 1 - getLogLength(metadata));
  }

  public static CheckpointId getLatestSnapshotId(ClusterMetadata metadata) {
    return metadata.getCheckpointsCount() == 0
        ? CheckpointId.NONE
        : new CheckpointId(getLatestSnapshot(metadata).getCheckpointId());
  }

  /** Returns an empty string if there is no checkpoint. */
  public static String getLatestSnapshotManifestName(ClusterMetadata metadata) {
    if (metadata.getCheckpointsCount() == 0) {
      return "";
    }
    CompletedCheckpoint snapshot = getLatestSnapshot(metadata);
    return snapshot.getLogged() ? snapshot.getSnapshotManifestName() : snapshot.getManifestName();
  }

  public static Optional<CompletedCheckpoint> findCheckpoint(
      ClusterMetadata metadata, long checkpointId) {
    return metadata.getCheckpointsList().reversed().stream()
        .takeWhile(checkpoint -> checkpoint.getCheckpointId() >= checkpointId)
        .filter(checkpoint -> checkpoint.getCheckpointId() == checkpointId)
        .findFirst();
  }

  /** Returns whether there is a replicated checkpoint, and no later durable one. */
  public static boolean isReplicatedCheckpointLatest(ClusterMetadata metadata) {
    return metadata.hasReplicatedCheckpoint()
        && metadata.getReplicatedCheckpoint().getCheckpointId()
            >= getDurableCheckpointId(metadata).value();
  }

  /** Returns the checkpoint of either kind that the current attempt has restored. */
  public static CheckpointId getRestoredCheckpointId(ClusterMetadata metadata) {
    Attempt attempt = metadata.getAttempt();
    return new CheckpointId(
        Math.max(
            attempt.getReplicatedCheckpointId(), attempt.getRestoreCheckpoint().getCheckpointId()));
  }

  /** Returns the stages that the checkpoint of the current attempt lacks, in ascending order. */
  public static List<String> listAddedStages(ClusterMetadata metadata) {
    long restoredId = getRestoredCheckpointId(metadata).value();
    return metadata.getAddedStagesMap().entrySet().stream()
        .filter(stage -> stage.getValue() >= restoredId)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns the attempt in which the pending checkpoint was allocated, or else the current one. */
  public static AttemptId getPendingAttempt(ClusterMetadata metadata) {
    return new AttemptId(
        metadata.getPendingCheckpointAttempt() != 0
            ? metadata.getPendingCheckpointAttempt()
            : metadata.getAttempt().getNumber());
  }

  /** Returns the position of every split at the latest checkpoint of either kind. */
  public static InputPosition getRestorableInput(ClusterMetadata metadata) {
    return isReplicatedCheckpointLatest(metadata)
        ? InputPositions.addMissingSplits(
            metadata.getReplicatedCheckpoint().getInput(), metadata.getInput())
        : metadata.getInput();
  }

  /** Returns the trigger time of the latest checkpoint of either kind, which must exist. */
  public static long getRestorableTimeMillis(ClusterMetadata metadata) {
    return isReplicatedCheckpointLatest(metadata)
        ? metadata.getReplicatedCheckpoint().getTriggerTimeMillis()
        : getDurableCheckpoint(metadata).getTriggerTimeMillis();
  }

  /**
   * Returns the wall-clock time up to which the latest checkpoint of either kind reflects the
   * input, or {@code Long.MAX_VALUE} if there is none.
   */
  public static long getReadUpToMillis(ClusterMetadata metadata) {
    InputPosition input =
        isReplicatedCheckpointLatest(metadata)
            ? metadata.getReplicatedCheckpoint().getInput()
            : metadata.getInput();
    return input.getSplitsList().stream()
        .filter(split -> metadata.getJob().getSourcesList().contains(split.getId().getSource()))
        .mapToLong(SplitTimes::getReadUpToMillis)
        .reduce(
            metadata.getCheckpointsCount() == 0
                ? Long.MAX_VALUE
                : getRestorableTimeMillis(metadata),
            Math::min);
  }

  public static boolean hasUnpublishedOutput(
      ClusterMetadata metadata, CompletedCheckpoint checkpoint) {
    return OutputQueries.countUnpublishedRecords(metadata, checkpoint) > 0;
  }

  /** Returns the checkpoints whose output has not reached its sinks, oldest first. */
  public static List<CompletedCheckpoint> getUnpublishedCheckpoints(ClusterMetadata metadata) {
    return metadata.getCheckpointsList().stream()
        .filter(checkpoint -> hasUnpublishedOutput(metadata, checkpoint))
        .toList();
  }

  /** Returns the ownership epoch of the current assignment. */
  public static OwnershipEpoch getEpoch(ClusterMetadata metadata) {
    return new OwnershipEpoch(
        Math.max(metadata.getAttempt().getEpoch(), metadata.getAttempt().getNumber()));
  }

  /** Returns the highest ownership epoch that any attempt or handoff has had. */
  public static OwnershipEpoch getLastEpoch(ClusterMetadata metadata) {
    return OwnershipEpoch.max(new OwnershipEpoch(metadata.getLastEpoch()), getEpoch(metadata));
  }

  /** Returns whether a handoff has had its barrier, and no checkpoint has completed since (H4). */
  public static boolean isHandoffAwaitingCheckpoint(ClusterMetadata metadata) {
    long barrierId = metadata.getHandoff().getCheckpointId();
    return barrierId > 0 && getDurableCheckpointId(metadata).value() < barrierId;
  }

  /** Returns the indexes, in the current assignment, of the workers that have not registered. */
  public static BitSet getUnregisteredWorkers(ClusterMetadata metadata) {
    return BitSet.valueOf(metadata.getRegistry().getUnregisteredWorkers().toByteArray());
  }

  /** Returns whether the current attempt has members, and all of them have registered. */
  public static boolean isServing(ClusterMetadata metadata) {
    return AttemptTransitions.getPhase(metadata) == AttemptTransitions.Phase.SERVING;
  }

  /** Returns the members that a present or an earlier handoff has left without a share. */
  public static List<WorkerDescriptor> listLeavingWorkers(ClusterMetadata metadata) {
    return Stream.concat(
            metadata.getRetainedWorkersList().stream().map(RetainedWorker::getWorker),
            metadata.getHandoff().getLeavingWorkersList().stream())
        .toList();
  }

  public static Optional<RetainedWorker> findRetainedWorker(
      ClusterMetadata metadata, long incarnation) {
    return metadata.getRetainedWorkersList().stream()
        .filter(retained -> retained.getWorker().getIncarnation() == incarnation)
        .findFirst();
  }

  /** Returns the incarnations that may hold a lease: the owners and the workers of a handoff. */
  public static Set<Long> getLeaseHolders(ClusterMetadata metadata) {
    Set<Long> holders =
        new HashSet<>(
            AssignmentUpdates.indexByIncarnation(metadata.getAttempt().getAssignment()).keySet());
    holders.addAll(
        AssignmentUpdates.indexByIncarnation(metadata.getHandoff().getTarget()).keySet());
    listLeavingWorkers(metadata).forEach(worker -> holders.add(worker.getIncarnation()));
    return holders;
  }

  /** Returns a new map that iterates in the order of {@code input}. */
  public static Map<SplitId, SplitPosition> indexBySplit(InputPosition input) {
    Map<SplitId, SplitPosition> positions = new LinkedHashMap<>();
    input.getSplitsList().forEach(position -> positions.put(position.getId(), position));
    return positions;
  }

  /** Returns the number that the next attempt must have (C9). */
  public static AttemptId getNextAttempt(ClusterMetadata metadata) {
    return new AttemptId(Math.max(metadata.getAttempt().getNumber() + 1, metadata.getMinAttempt()));
  }

  public static OwnershipEpoch getNextAttemptEpoch(ClusterMetadata metadata) {
    return new OwnershipEpoch(
        Math.max(getLastEpoch(metadata).value() + 1, getNextAttempt(metadata).value()));
  }

  public static InputPosition applySplitChanges(InputPosition input, SplitChanges changes) {
    Map<SplitId, SplitPosition> positions = indexBySplit(input);
    changes.getRemovedList().forEach(positions::remove);
    List<SplitPosition> moved = new ArrayList<>();
    for (SplitMove move : changes.getMovesList()) {
      SplitPosition position = positions.remove(move.getFrom());
      if (position != null) {
        moved.add(position.toBuilder().setId(move.getTo()).build());
      }
    }
    moved.forEach(position -> positions.put(position.getId(), position));
    changes.getAddedList().forEach(split -> positions.putIfAbsent(split.getId(), split));
    return input.toBuilder().clearSplits().addAllSplits(positions.values()).build();
  }
}
