package io.keyflow.coordinator.ownership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.MemoryPressure;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Creates each worker's plan of one attempt. No later checkpoint completes before every member has
 * its plan, so the positions are those of the restored one.
 */
final class AttemptPlans {
  private final LeaderContext context;
  private final Membership membership;
  private final InputPosition startInput;
  private final ReplicatedRestores replicatedRestores;
  private final Map<SplitId, SplitPosition> startPositions;
  private final Map<String, List<SplitId>> assignedSplitsBySource;
  private final long startReadUpToMillis;
  private final boolean hasCatchUpOffsets;
  private final List<String> addedStages;

  /** An added stage can have the name of a dropped one, whose clocks the checkpoint still has. */
  private final List<StageWatermark> startClocks;

  private final long segmentGeneration;

  /**
   * With {@link #startNanos}, gives a member whose plan is late the same job time as the others.
   */
  private final long startJobMillis;

  private final long startNanos;
  private final boolean awaitsMemoryCheck;

  AttemptPlans(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
    ClusterMetadata metadata = context.getMetadata();

    startInput = MetadataQueries.getRestorableInput(metadata);
    replicatedRestores = new ReplicatedRestores(metadata);
    startPositions = MetadataQueries.indexBySplit(startInput);
    assignedSplitsBySource =
        metadata.getAttempt().getAssignment().getWorkersList().stream()
            .flatMap(member -> member.getSplitsList().stream())
            .collect(groupingBy(SplitId::getSource, TreeMap::new, toList()));
    addedStages = MetadataQueries.listAddedStages(metadata);
    startClocks =
        startInput.getWatermarksList().stream()
            .filter(clocks -> !addedStages.contains(clocks.getStage()))
            .toList();
    segmentGeneration =
        metadata.getCheckpointsCount() == 0
            ? 0
            : MetadataQueries.getDurableCheckpoint(metadata).getSegmentGeneration();
    startReadUpToMillis = MetadataQueries.getReadUpToMillis(metadata);
    hasCatchUpOffsets =
        startPositions.values().stream().anyMatch(SplitPosition::hasCatchUpOffset)
            || startInput.getResubmission().getCatchUpSequence() > 0;
    // Every attempt from one checkpoint starts at the same job time, on every leader.
    startJobMillis =
        metadata.getCheckpointsCount() == 0
            ? 0
            : JobTime.selectStartMillis(
                startInput, MetadataQueries.getRestorableTimeMillis(metadata));
    startNanos = context.getNowNanos();
    awaitsMemoryCheck =
        metadata.getCheckpointsCount() > 0
            && MemoryPressure.mayPauseInput(
                membership.getMembers(), MetadataQueries.getDurableCheckpoint(metadata));
  }

  /** Returns the worker's plan without the assignment. */
  AttemptPlan.Builder createPlan(WorkerSession worker) {
    return replicatedRestores
        .createPlan(worker.getIncarnation())
        .setAttempt(context.getAttemptNumber().value())
        .setEpoch(context.getEpoch().value())
        .setRestoreCheckpoint(context.getMetadata().getAttempt().getRestoreCheckpoint())
        .setSegmentGeneration(segmentGeneration)
        .setReadUpToMillis(startReadUpToMillis)
        .setHasCatchUpOffsets(hasCatchUpOffsets)
        .setJobFingerprint(context.getMetadata().getJob().getFingerprint())
        .addAllAddedStages(addedStages)
        .addAllAddedSources(context.getMetadata().getAttempt().getAddedSourcesList())
        .addAllWarmUpSplits(listWarmUpSplits(worker))
        .setInput(
            startInput.toBuilder()
                .setJobTimeMillis(startJobMillis + context.getMillisSince(startNanos))
                .setAwaitsMemoryCheck(awaitsMemoryCheck)
                .clearWatermarks()
                .addAllWatermarks(startClocks)
                .clearSplits()
                .addAllSplits(listStartPositions(worker)));
  }

  /** A worker that stands by gets a member's share of the splits, for its warm-up. */
  private List<SplitPosition> listStartPositions(WorkerSession worker) {
    if (membership.isOwner(worker)) {
      return membership.getAssignment(worker).getSplitsList().stream()
          .map(split -> requireNonNull(startPositions.get(split)))
          .toList();
    }
    List<SplitPosition> positions =
        new ArrayList<>(MetadataQueries.getRestorableInput(context.getMetadata()).getSplitsList());
    Collections.shuffle(positions, context.getEnvironment().getRandom());
    return positions.subList(
        0, Math.ceilDiv(positions.size(), Math.max(1, context.getAssignment().getWorkersCount())));
  }

  private List<SplitPosition> listWarmUpSplits(WorkerSession worker) {
    List<SplitPosition> positions = new ArrayList<>();
    if (membership.isOwner(worker)) {
      List<SplitId> ownSplits = membership.getAssignment(worker).getSplitsList();
      assignedSplitsBySource.forEach(
          (source, splits) -> {
            if (ownSplits.stream().noneMatch(split -> split.getSource().equals(source))) {
              SplitId split = splits.get(Math.floorMod(worker.getIncarnation(), splits.size()));
              positions.add(requireNonNull(startPositions.get(split)));
            }
          });
    }
    return positions;
  }
}
