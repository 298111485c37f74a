package io.keyflow.coordinator.handoff;

import com.google.protobuf.UnknownFieldSet;
import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.ownership.SharedFields;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.HandoffPlan;
import io.keyflow.protocol.control.HandoffStatus;
import io.keyflow.protocol.control.HandoffStep;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one handoff, which are those of the present and of the target assignment: what
 * they have been sent, and how far they have got. Confined to the control thread.
 */
final class Participants {
  /** Why a handoff cannot be prepared. */
  record PreparationFailure(String cause, boolean isTimeout, List<WorkerSession> failingJoiners) {}

  private final LeaderContext context;
  private final Membership membership;
  private final OwnershipEpoch epoch;
  private final List<WorkerSession> workers;
  private final Map<Long, WorkerAssignment> targetShares;
  private final UnknownFieldSet encodedTarget;
  private final Map<SplitId, WorkerSession> readers = new HashMap<>();

  /** The connection on which each worker got the plan, and the trigger. */
  private final Map<WorkerSession, Integer> planConnections = new HashMap<>();

  private final Map<WorkerSession, Integer> triggerConnections = new HashMap<>();
  private long progressSum = -1;
  private int minMissingCopyCount = Integer.MAX_VALUE;
  private long progressNanos;

  Participants(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
    Handoff handoff = context.getMetadata().getHandoff();
    epoch = new OwnershipEpoch(handoff.getEpoch());
    workers =
        Stream.concat(membership.getMembers().stream(), membership.getJoiners().stream())
            .filter(worker -> !membership.isRetained(worker))
            .toList();
    targetShares = AssignmentUpdates.indexByIncarnation(handoff.getTarget());
    encodedTarget =
        SharedFields.encodeField(
            HandoffPlan.TARGET_FIELD_NUMBER,
            AssignmentUpdates.createUpdate(
                    context.getEpoch().value(), context.getAssignment(), handoff.getTarget())
                .toByteString());
    for (WorkerSession worker : workers) {
      membership.getAssignment(worker).getSplitsList().forEach(split -> readers.put(split, worker));
    }
  }

  OwnershipEpoch getEpoch() {
    return epoch;
  }

  /**
   * Call it in every step. Returns whether there is progress since the previous call.
   *
   * @param downloadProgressCount changes while segments are downloaded that the handoff may need
   */
  boolean recordProgress(int missingCopyCount, long downloadProgressCount) {
    long sum =
        downloadProgressCount
            + workers.stream()
                .map(this::getStatus)
                .mapToLong(status -> status.getStepValue() + status.getCopiedCount())
                .sum();
    if (sum != progressSum || missingCopyCount < minMissingCopyCount) {
      minMissingCopyCount = Math.min(minMissingCopyCount, missingCopyCount);
      progressSum = sum;
      progressNanos = context.getNowNanos();
      return true;
    }
    return false;
  }

  boolean isStalledFor(Duration duration) {
    return context.getLoop().hasElapsed(progressNanos, duration);
  }

  boolean haveReached(HandoffStep step) {
    return workers.stream().allMatch(worker -> hasReached(worker, step));
  }

  String describeDelay() {
    WorkerSession slowest =
        workers.stream()
            .min(
                (first, second) ->
                    getStatus(first).getStepValue() - getStatus(second).getStepValue())
            .orElseThrow();
    return hasReached(slowest, HandoffStep.HANDOFF_STEP_ANSWERING)
        ? "a checkpoint to complete. The key groups have moved"
        : slowest.getName();
  }

  /** Returns what makes a preparation pointless, if anything. */
  Optional<PreparationFailure> findPreparationFailure(Duration progressTimeout) {
    return workers.stream()
        .flatMap(worker -> findProblem(worker).stream())
        .findFirst()
        .or(
            () ->
                isStalledFor(progressTimeout) && !haveReached(HandoffStep.HANDOFF_STEP_PREPARED)
                    ? Optional.of(
                        "%s made no progress for %d s"
                            .formatted(describeDelay(), progressTimeout.toSeconds()))
                    : Optional.empty())
        .map(
            cause ->
                new PreparationFailure(
                    cause,
                    isStalledFor(progressTimeout),
                    membership.getJoiners().stream()
                        .filter(
                            worker ->
                                !hasReached(worker, HandoffStep.HANDOFF_STEP_PREPARED)
                                    || isCutFromStore(worker))
                        .toList()));
  }

  void sendPlans() {
    sendOncePerConnection(
        workers,
        planConnections,
        worker -> CoordinatorMessage.newBuilder().setHandoffPlan(createPlan(worker)));
  }

  void sendBarrierTriggers() {
    TriggerCheckpoint trigger = CheckpointController.createHandoffTrigger(context);
    sendOncePerConnection(
        membership.getMembers(),
        triggerConnections,
        worker ->
            CoordinatorMessage.newBuilder()
                .setTriggerCheckpoint(
                    membership.isRetained(worker)
                        ? trigger.toBuilder().clearHandoffEpoch().build()
                        : trigger));
  }

  private void sendOncePerConnection(
      List<WorkerSession> recipients,
      Map<WorkerSession, Integer> connections,
      Function<WorkerSession, CoordinatorMessage.Builder> createMessage) {
    for (WorkerSession worker : recipients) {
      if (worker.isConnected()
          && worker.getDeliveredEpoch().equals(context.getEpoch())
          && connections.getOrDefault(worker, -1) != worker.getConnectionCount()) {
        connections.put(worker, worker.getConnectionCount());
        worker.sendMessage(createMessage.apply(worker));
      }
    }
  }

  private HandoffPlan.Builder createPlan(WorkerSession worker) {
    ClusterMetadata metadata = context.getMetadata();
    Set<SplitId> newSplits =
        getTargetShare(worker).getSplitsList().stream()
            .filter(split -> !readers.containsKey(split))
            .collect(Collectors.toSet());
    InputPosition.Builder input = InputPosition.newBuilder();
    if (!newSplits.isEmpty()) {
      metadata.getInput().getSplitsList().stream()
          .filter(position -> newSplits.contains(position.getId()))
          .forEach(input::addSplits);
    }
    input.setJobTimeMillis(
        JobTime.selectStartMillis(
            MetadataQueries.getRestorableInput(metadata),
            MetadataQueries.getRestorableTimeMillis(metadata)));
    return HandoffPlan.newBuilder()
        .setAttempt(context.getAttemptNumber().value())
        .setEpoch(epoch.value())
        .setUnknownFields(encodedTarget)
        .setInput(input)
        .setDurableCheckpointId(MetadataQueries.getDurableCheckpointId(metadata).value())
        .setReadUpToMillis(computeReadUpToMillis());
  }

  /** The checkpoint's positions say nothing of the events that a stage holds, but lags do (Q3). */
  private long computeReadUpToMillis() {
    return membership.getMembers().stream()
        .mapToLong(
            member ->
                context.getWallMillis()
                    - context.getMillisSince(member.getLastReportNanos())
                    - member.getReport().getLagMillis())
        .reduce(MetadataQueries.getReadUpToMillis(context.getMetadata()), Math::min);
  }

  private Optional<String> findProblem(WorkerSession worker) {
    if (!getStatus(worker).getError().isEmpty()) {
      return Optional.of(worker.getName() + " reports: " + getStatus(worker).getError());
    }
    if (!membership.isMember(worker) && (hasFailed(worker) || membership.isDraining(worker))) {
      return Optional.of(worker.getName() + " is no longer available");
    }
    if (!membership.isMember(worker) && isCutFromStore(worker)) {
      return Optional.of(worker.getName() + " cannot reach the checkpoint store");
    }
    for (String source : getStatus(worker).getUnreachableSourcesList()) {
      for (SplitId split : getTargetShare(worker).getSplitsList()) {
        if (split.getSource().equals(source)
            && isReadBetterBy(readers.get(split), worker, source)) {
          return Optional.of("%s cannot reach source '%s'".formatted(worker.getName(), source));
        }
      }
    }
    return Optional.empty();
  }

  /** A suspicion is not enough: its handshakes and copies can stall a new process briefly. */
  private static boolean hasFailed(WorkerSession worker) {
    return worker.getTerminationEvidence().isPresent()
        || worker.getLiveness().getState().isFailed();
  }

  private boolean isCutFromStore(WorkerSession worker) {
    return getStatus(worker).getStoreUnreachable()
        && workers.stream()
            .anyMatch(
                other ->
                    hasReached(other, HandoffStep.HANDOFF_STEP_PREPARED)
                        && hasProbedStore(other)
                        && !getStatus(other).getStoreUnreachable());
  }

  private boolean hasProbedStore(WorkerSession worker) {
    return !getTargetShare(worker)
        .getKeyGroups()
        .equals(membership.getAssignment(worker).getKeyGroups());
  }

  /** A split may move to a worker that cannot read it if its present reader cannot either. */
  private boolean isReadBetterBy(
      @Nullable WorkerSession reader, WorkerSession target, String source) {
    return reader == null
        || (!reader.equals(target)
            && hasReached(reader, HandoffStep.HANDOFF_STEP_PREPARED)
            && !getStatus(reader).getUnreachableSourcesList().contains(source));
  }

  private WorkerAssignment getTargetShare(WorkerSession worker) {
    return targetShares.getOrDefault(
        worker.getIncarnation(), WorkerAssignment.getDefaultInstance());
  }

  private boolean hasReached(WorkerSession worker, HandoffStep step) {
    return getStatus(worker).getStepValue() >= step.getNumber();
  }

  private HandoffStatus getStatus(WorkerSession worker) {
    HandoffStatus status = worker.getAttemptReport().getHandoff();
    return status.getEpoch() == epoch.value() ? status : HandoffStatus.getDefaultInstance();
  }
}
