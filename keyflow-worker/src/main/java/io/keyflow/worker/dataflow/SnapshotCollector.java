package io.keyflow.worker.dataflow;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.StageNode;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Clock;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.TaggedOutput;
import io.keyflow.worker.task.TaskSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Combines the snapshots of a worker's tasks in one attempt.
 *
 * <p>Invariant (M3): output is kept until a durable checkpoint contains it, also through an attempt
 * that restores a replicated one.
 *
 * <p>Thread ownership: the control thread.
 */
final class SnapshotCollector {
  /** The tasks and key groups of one ownership epoch. */
  record Share(int taskCount, BitSet keyGroups) {}

  private final AttemptId attempt;
  private final JobGraph graph;
  private final CheckpointId restoreCheckpointId;

  /** By the first checkpoint to which each share applies. A handoff changes it. */
  private final NavigableMap<Long, Share> shares = new TreeMap<>();

  private final OutputQuota outputQuota;
  private final Clock clock;
  private final List<TaggedOutput> outputs = new ArrayList<>();

  /** Of workers that were lost after the restored checkpoint. */
  private final List<TaggedOutput> adoptedOutputs = new ArrayList<>();

  private final List<TaskSnapshot> pendingSnapshots = new ArrayList<>();
  private CheckpointId pendingCheckpointId = CheckpointId.NONE;
  private long pendingSinceNanos;
  private CheckpointId lastAbortedCheckpointId = CheckpointId.NONE;
  private CheckpointId releasedCheckpointId;
  private CheckpointId combinedCheckpointId = CheckpointId.NONE;

  SnapshotCollector(JobGraph graph, DataflowPlan plan, OutputQuota outputQuota, Clock clock) {
    this.graph = graph;
    this.attempt = plan.attempt();
    this.restoreCheckpointId = plan.getRestoreCheckpointId();
    this.releasedCheckpointId = plan.durableCheckpointId();

    this.outputQuota = outputQuota;
    this.clock = clock;
  }

  /** Sets what takes part in each checkpoint from this one on. */
  void setShare(CheckpointId firstCheckpointId, Share share) {
    if (shares.size() > 1) {
      shares.pollFirstEntry();
    }
    shares.put(firstCheckpointId.value(), share);
  }

  /** Takes over this worker's own output that the restored checkpoint contains. */
  void inheritOutput(SnapshotCollector previous) {
    // A further attempt from the same checkpoint is told again what to adopt.
    if (restoreCheckpointId.isAfter(previous.restoreCheckpointId)) {
      addRestoredOutput(previous.adoptedOutputs, outputs);
    }
    addRestoredOutput(previous.outputs, outputs);
  }

  void adoptOutput(List<TaggedOutput> lostWorkersOutputs) {
    addRestoredOutput(lostWorkersOutputs, adoptedOutputs);
  }

  /** Notes that a checkpoint exists, which ends all lower ones. */
  void beginCheckpoint(CheckpointId checkpointId) {
    if (checkpointId.isAfter(pendingCheckpointId)) {
      abortCheckpointsUpTo(checkpointId.previous());
      pendingCheckpointId = checkpointId;
      pendingSinceNanos = clock.getElapsedNanos();
    }
  }

  /** Returns the worker's snapshot if this was the last task's. */
  Optional<WorkerSnapshot> addSnapshot(TaskSnapshot snapshot) {
    CheckpointId checkpointId = snapshot.barrier().checkpointId();
    snapshot
        .outputs()
        .forEach(block -> outputs.add(new TaggedOutput(checkpointId, getSinkName(block), block)));
    beginCheckpoint(checkpointId);
    if (!checkpointId.isAfter(lastAbortedCheckpointId)) {
      closeState(snapshot);
      return Optional.empty();
    }
    pendingSnapshots.add(snapshot);
    Share share = requireNonNull(shares.floorEntry(checkpointId.value())).getValue();
    return pendingSnapshots.size() < share.taskCount()
        ? Optional.empty()
        : Optional.of(combineSnapshots(snapshot.barrier(), share.keyGroups()));
  }

  void abortCheckpointsUpTo(CheckpointId checkpointId) {
    lastAbortedCheckpointId = CheckpointId.max(lastAbortedCheckpointId, checkpointId);
    if (!pendingCheckpointId.isAfter(checkpointId)) {
      pendingSnapshots.forEach(SnapshotCollector::closeState);
      pendingSnapshots.clear();
    }
  }

  /** Returns the checkpoint for which a task has yet to take its snapshot, or none. */
  CheckpointId getAwaitedCheckpointId() {
    return pendingCheckpointId.isAfter(
            CheckpointId.max(lastAbortedCheckpointId, combinedCheckpointId))
        ? pendingCheckpointId
        : CheckpointId.NONE;
  }

  /** Frees the output that a durable checkpoint contains. */
  void releaseOutput(CheckpointId durableCheckpointId) {
    if (durableCheckpointId.isAfter(releasedCheckpointId)) {
      releasedCheckpointId = durableCheckpointId;
      streamOutputUpTo(durableCheckpointId)
          .forEach(output -> outputQuota.releaseBlock(output.block()));
      adoptedOutputs.removeIf(this::isReleased);
      outputs.removeIf(this::isReleased);
    }
  }

  /** Returns the checkpoint after whose barrier the output quota counts. */
  CheckpointId getReleasedCheckpointId() {
    return releasedCheckpointId;
  }

  private String getSinkName(OutputBlock block) {
    return block.hasRejectedRecords()
        ? OutputRecords.REJECTED_SINK
        : graph.sinks().get(block.sinkIndex()).name();
  }

  private boolean isReleased(TaggedOutput output) {
    return !output.checkpointId().isAfter(releasedCheckpointId);
  }

  private Stream<TaggedOutput> streamOutputUpTo(CheckpointId checkpointId) {
    return Stream.concat(adoptedOutputs.stream(), outputs.stream())
        .filter(output -> !output.checkpointId().isAfter(checkpointId))
        .sorted(Comparator.comparingLong(output -> output.checkpointId().value()));
  }

  private void addRestoredOutput(List<TaggedOutput> candidates, List<TaggedOutput> destination) {
    for (TaggedOutput output : candidates) {
      if (!isReleased(output) && !output.checkpointId().isAfter(restoreCheckpointId)) {
        destination.add(output);
        outputQuota.adoptBlock(output.block());
      }
    }
  }

  private WorkerSnapshot combineSnapshots(Barrier barrier, BitSet keyGroups) {
    combinedCheckpointId = barrier.checkpointId();
    releaseOutput(barrier.savePlan().baseCheckpointId());
    InputPosition.Builder input = InputPosition.newBuilder();
    Map<Integer, List<StateSnapshot>> statesByStage = new TreeMap<>();
    Map<Integer, List<StateSnapshot>> loggedStatesByStage = new TreeMap<>();
    Map<Integer, StageWatermark> clocksByStage = new TreeMap<>();
    List<SegmentUsage> segments = new ArrayList<>();
    long snapshotNanos = 0;
    for (TaskSnapshot snapshot : pendingSnapshots) {
      switch (snapshot) {
        case TaskSnapshot.OfSource source -> input.addAllSplits(source.splits());
        case TaskSnapshot.OfResubmission resubmission ->
            input.setResubmission(resubmission.position());
        case TaskSnapshot.OfStage stage -> {
          statesByStage
              .computeIfAbsent(stage.stageIndex(), _ -> new ArrayList<>())
              .add(stage.state());
          loggedStatesByStage
              .computeIfAbsent(stage.stageIndex(), _ -> new ArrayList<>())
              .add(stage.loggedState());
          clocksByStage.merge(
              stage.stageIndex(), stage.clocks(), SnapshotCollector::selectLaterClocks);
          segments.addAll(stage.segments());
          snapshotNanos = Math.max(snapshotNanos, stage.durationNanos());
        }
      }
    }
    pendingSnapshots.clear();
    return new WorkerSnapshot(
        attempt,
        barrier.checkpointId(),
        barrier.savePlan(),
        keyGroups,
        graph.stages().stream().map(StageNode::name).toList(),
        List.copyOf(statesByStage.values()),
        List.copyOf(loggedStatesByStage.values()),
        input.addAllWatermarks(clocksByStage.values()).build(),
        streamOutputUpTo(barrier.checkpointId()).toList(),
        segments,
        clock.getElapsedNanos() - pendingSinceNanos,
        snapshotNanos);
  }

  /** Source time arrives with the barrier, so only event time can differ between tasks. */
  static StageWatermark selectLaterClocks(StageWatermark first, StageWatermark second) {
    return JobTime.mergeClocks(first, second);
  }

  private static void closeState(TaskSnapshot snapshot) {
    if (snapshot instanceof TaskSnapshot.OfStage stage) {
      stage.state().close();
      stage.loggedState().close();
    }
  }
}
