package io.keyflow.coordinator.restore;

import io.keyflow.coordinator.checkpoint.CounterFloors;
import io.keyflow.coordinator.config.DeployedSettings;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The decisions of one restore, as functions of its request and of the cluster at its start.
 * Performs no I/O. {@link RestoreProcedure} collects the facts and executes the steps.
 *
 * @param predecessorId the cluster whose store this one takes over
 * @param previous the positions that the restore replaces
 * @param droppedSplits those of the earlier restores of the cluster that has {@code previous}
 */
record RestorePlan(
    RestoreRequest request,
    ClusterMetadata metadata,
    Optional<String> predecessorId,
    InputPosition previous,
    DroppedSplits droppedSplits) {
  /** Where the restored state is. */
  enum Origin {
    EMPTY,
    SAVEPOINT,
    /**
     * The store of coordinators that lost their log (C7). Its highest manifest may not have
     * committed, but it is consistent, durable and at least as recent as any that did.
     */
    LOST_LOG,
    RETAINED_CHECKPOINT,
    /**
     * Keeps the state and changes only positions. Checkpoints continue while a split is
     * unavailable, and returning to an earlier one would repeat output, so the latest is read again
     * after the job has stopped.
     */
    LATEST_CHECKPOINT
  }

  /** Which output of a cluster without a log is published before the import. */
  enum Publication {
    NONE,
    UP_TO_RESTORED_CHECKPOINT,
    /** All that it has saved, because the restored state may not repeat it. */
    ALL
  }

  /** Returns the cluster that is replaced without its log. */
  static Optional<String> findLostCluster(
      ClusterMetadata metadata, Optional<String> predecessorId) {
    return predecessorId.filter(_ -> metadata.getCheckpointsCount() == 0);
  }

  Optional<String> findLostCluster() {
    return findLostCluster(metadata, predecessorId);
  }

  boolean hasCheckpoints() {
    return metadata.getCheckpointsCount() > 0;
  }

  Origin getOrigin() {
    if (request.empty()) {
      return Origin.EMPTY;
    }
    if (request.uri() != null) {
      return Origin.SAVEPOINT;
    }
    if (!hasCheckpoints()) {
      return Origin.LOST_LOG;
    }
    return request.checkpointId() == null ? Origin.LATEST_CHECKPOINT : Origin.RETAINED_CHECKPOINT;
  }

  /** Returns whether the job reads again what the replaced state reflects. */
  boolean rereadsInput() {
    return request.selectsOlderState() || request.empty();
  }

  /** Returns whether the objects get new names, because no pin keeps them in this store. */
  boolean copiesObjects() {
    return getOrigin() == Origin.SAVEPOINT || getOrigin() == Origin.LOST_LOG;
  }

  /** The workers may have read input that is gone now, or that precedes a given position. */
  boolean savesLiveState() {
    return getOrigin() == Origin.LATEST_CHECKPOINT
        && (request.skipMissingInput() || request.replacesPositions());
  }

  /** Returns the least ID that the imported checkpoint may get (C1). */
  long computeMinCheckpointId(Manifest restored, String clusterId, long wallMillis) {
    if (!copiesObjects()) {
      return 1;
    }
    return restored.getClusterId().equals(clusterId)
        ? restored.getCheckpointId() + 1
        : CounterFloors.exceedSavepoint(restored, wallMillis).checkpointId();
  }

  Publication selectPublication(InputPlan input) {
    if (request.discardUnpublishedOutput()) {
      return Publication.NONE;
    }
    return switch (getOrigin()) {
      case EMPTY -> Publication.ALL;
      case SAVEPOINT ->
          input.mayOmitInput()
                  || !predecessorId.equals(Optional.of(input.getManifest().getClusterId()))
              ? Publication.ALL
              : Publication.NONE;
      case LOST_LOG ->
          input.mayOmitInput() && predecessorId.isPresent()
              ? Publication.ALL
              : Publication.UP_TO_RESTORED_CHECKPOINT;
      case RETAINED_CHECKPOINT, LATEST_CHECKPOINT -> Publication.NONE;
    };
  }

  /**
   * Lists the input that an empty state never reads.
   *
   * @param starts the splits of all sources
   * @param droppedIds the {@link #previous} splits that no longer exist
   */
  InputPlan planEmptyInput(Manifest manifest, List<SplitPosition> starts, Set<SplitId> droppedIds) {
    List<String> skippedInput = new ArrayList<>();
    for (SplitPosition start : starts) {
      if (start.getNextOffset() > 0) {
        skippedInput.add(
            InputRepair.describeSplit(start)
                + "offsets 0 to %d are no longer available".formatted(start.getNextOffset() - 1));
      }
    }
    Set<String> identities =
        starts.stream().map(SplitPosition::getIdentity).collect(Collectors.toSet());
    for (SplitPosition split : previous.getSplitsList()) {
      boolean isReplaced = !identities.contains(split.getIdentity());
      if (split.getNextOffset() > 0 && (isReplaced || droppedIds.contains(split.getId()))) {
        skippedInput.add(
            InputRepair.describeSplit(split)
                + "it was read, and is no longer among the job's input");
      }
    }
    if (droppedSplits.lastCheckpointId() > 0) {
      skippedInput.add(
          "the splits that the restore of checkpoint %d dropped: they no longer exist"
              .formatted(droppedSplits.lastCheckpointId()));
    }
    return new InputPlan(
        new InputRepair(manifest, skippedInput, List.of(), List.of()),
        manifest.getInput(),
        List.of(),
        Set.of());
  }

  /**
   * Adds the splits that an earlier restore has dropped after the restored state, unless the given
   * positions replace them too. IDs also rise from a cluster to the one that restores its state.
   */
  InputPlan addEarlierDrops(InputPlan input) {
    long restoredId = input.getManifest().getCheckpointId();
    if (!request.selectsOlderState()
        || restoredId >= droppedSplits.lastCheckpointId()
        || !input.repair().skippedInput().isEmpty()
        || droppedSplits.hasOnlyIdentities(input.replacedIdentities())) {
      return input;
    }
    return input.withRepair(
        input
            .repair()
            .addSkippedInput(
                List.of(
                    "the splits that the restore of checkpoint %d dropped: they were read after checkpoint %d, and no longer exist"
                        .formatted(droppedSplits.lastCheckpointId(), restoredId))));
  }

  /**
   * Throws if {@code job} would silently take back what a deployment of another cluster had set.
   */
  void checkDeployedSettings(Manifest restored, JobDeployment job) throws RestoreException {
    if (getOrigin() != Origin.SAVEPOINT
        || request.configuredJob()
        || job.isDeployed()
        || !restored.getJob().hasCode()
        || restored.getClusterId().equals(findLostCluster().orElse(metadata.getClusterId()))) {
      return;
    }
    List<String> keys = DeployedSettings.listRevertedKeys(restored.getJob().getCode(), job.code());
    if (!keys.isEmpty()) {
      throw new RestoreException(
          WaitReason.Code.JOB_INCOMPATIBLE,
          "The savepoint's job was deployed with other values for %s. `keyflow inspect` prints them: set them on all nodes, or accept the configured ones with %s."
              .formatted(String.join(", ", keys), request.formatCommand("--configured-job")));
    }
  }

  /** Returns whether {@link #checkInput} refuses {@code input} for lack of a confirmation. */
  boolean hasUnconfirmedLoss(InputPlan input) {
    return !input.repair().skippedInput().isEmpty() && !request.skipMissingInput();
  }

  /**
   * Throws if the restore could repeat input, or loses some without the operator's confirmation.
   *
   * @param hasExpiredResubmissions whether resubmissions that the state must repeat were deleted
   * @param damage what the loss would also cost in the replaced checkpoint
   */
  void checkInput(InputPlan input, boolean hasExpiredResubmissions, List<String> damage)
      throws RestoreException {
    long restoredId = input.getManifest().getCheckpointId();
    if (!input.repair().changedInput().isEmpty()) {
      throw new RestoreException(
          WaitReason.Code.SOURCE_DATA_LOST,
          "Checkpoint %d has no position in input that has changed, and reading that from its start could repeat events. %s"
              .formatted(restoredId, adviseOnChangedInput()),
          input.repair().changedInput());
    }
    String advice =
        request.replacesPositions()
            ? "Adding --skip-missing-input"
            : request.formatCommand("--skip-missing-input");
    if (hasExpiredResubmissions && !request.skipMissingInput()) {
      throw new RestoreException(
          WaitReason.Code.SOURCE_DATA_LOST,
          "Rejected records were replayed after checkpoint %d, and their copies have expired. %s continues without them."
              .formatted(restoredId, advice));
    }
    if (hasUnconfirmedLoss(input)) {
      throw new RestoreException(
          WaitReason.Code.SOURCE_DATA_LOST,
          "Input after checkpoint %d is missing. %s continues without it"
              .formatted(restoredId, advice),
          Stream.concat(input.repair().skippedInput().stream(), damage.stream()).toList());
    }
  }

  private String adviseOnChangedInput() {
    if (request.replacesPositions()) {
      return "The given positions omit these splits, so list them too in a file for --positions";
    }
    return "Give the next offsets with %s. A topic also takes `--source NAME --positions-at TIME`, or `earliest` as the time if it has only new records"
        .formatted(request.formatCommand("--positions FILE"));
  }

  /** Describes the offsets that {@code restored} reads again in the {@code discovered} splits. */
  List<String> listRereadInput(List<SplitPosition> discovered, InputPosition restored) {
    Set<SplitId> splitIds =
        discovered.stream().map(SplitPosition::getId).collect(Collectors.toSet());
    Map<SplitId, SplitPosition> restoredById = MetadataQueries.indexBySplit(restored);
    // The job may have advanced the restored positions already.
    InputPosition.Builder starts = InputPosition.newBuilder();
    for (SplitPosition split : discovered) {
      long startOffset = restoredById.getOrDefault(split.getId(), split).getStartOffset();
      starts.addSplits(
          split.toBuilder().setNextOffset(Math.max(split.getNextOffset(), startOffset)));
    }
    return RereadInput.listRanges(
        InputPlanner.selectSplits(previous, split -> splitIds.contains(split.getId())),
        request.empty() ? starts.build() : restored);
  }
}
