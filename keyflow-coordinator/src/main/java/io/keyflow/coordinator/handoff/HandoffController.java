package io.keyflow.coordinator.handoff;

import io.keyflow.coordinator.checkpoint.CheckpointController;
import io.keyflow.coordinator.health.HealthMonitor;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.coordinator.replication.BackupController;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.HandoffStep;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.RetainedWorker;
import io.keyflow.protocol.metadata.StartHandoff;
import io.keyflow.runtime.Backoff;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drives the handoff in the log. Each transition is one log entry:
 *
 * <pre>
 * NONE      → PREPARING  a move is needed. Future owners and backups are seeded, they
 *                        download their segments, and all connect
 * PREPARING → NONE       a worker fails, makes no progress or cannot read its splits (H5)
 * PREPARING → COMMITTED  all are prepared. The entry allocates the barrier's checkpoint ID (H1)
 * COMMITTED → SWITCHED   all have passed the barrier. The target becomes the assignment
 * SWITCHED  → NONE       all answer, and a checkpoint from the barrier on is durable; if uploads
 *                        fail, a later replicated one can suffice (H4). The new owners' backups
 *                        are in a replicated checkpoint (M7)
 * any       → NONE       an attempt starts, which is the only way out of COMMITTED (H3)
 * </pre>
 *
 * Everything else follows from the workers' heartbeats, so a new leader continues at any phase.
 */
public final class HandoffController implements LeaderComponent {
  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(30));

  /** A phase without progress for this long is reported, and a preparation is cancelled. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);

  /** A handoff that is cancelled again and again must not extend a drain without limit. */
  private static final int MAX_PROGRESSING_FAILURE_COUNT = 3;

  /** In a large cluster, some machine is often silent without any handoff. */
  private static final int MACHINES_PER_TOLERATED_SILENCE = 20;

  private final LeaderContext context;
  private final Membership membership;
  private final CheckpointController checkpoints;
  private final BackupController backups;
  private final HealthMonitor health;
  private final CommandWriter writer;
  private final HandoffEvents events;
  private final Set<Long> failedJoiners = new HashSet<>();
  private @Nullable Participants participants;
  private boolean isMoveWaiting;
  private int missingCopyCount;
  private int failureCount;
  private int silenceCancellationCount;
  private long progressCount;
  private long retryNanos;
  private String lastFailure = "";

  public HandoffController(
      LeaderContext context,
      Membership membership,
      CheckpointController checkpoints,
      BackupController backups,
      HealthMonitor health) {
    this.context = context;
    this.membership = membership;
    this.checkpoints = checkpoints;
    this.backups = backups;
    this.health = health;
    this.writer = new CommandWriter(context);
    this.events = new HandoffEvents(context);
  }

  /** Returns whether a handoff is in the log, or may be about to be. */
  public boolean isInProgress() {
    return context.getMetadata().hasHandoff() || writer.isWriting();
  }

  /** Keeps the present handoff from waiting for a failing store. Call it in every step. */
  public void recordWaitingMove() {
    isMoveWaiting = true;
  }

  /** Returns whether every present owner is in the target of the handoff in the log. */
  private boolean keepsAllOwners() {
    return AssignmentUpdates.indexByIncarnation(context.getMetadata().getHandoff().getTarget())
        .keySet()
        .containsAll(AssignmentUpdates.indexByIncarnation(context.getAssignment()).keySet());
  }

  /** Returns a number that increases with each step of a worker and each copied key group. */
  public long getProgressCount() {
    return progressCount;
  }

  /** Proposes a handoff, unless the last one failed a moment ago. The job must be serving. */
  public void proposeHandoff(Assignment target, String cause) {
    if (context.getLoop().hasReached(retryNanos) && checkpoints.canTrigger()) {
      writer.proposeCommand(
          MetadataCommand.newBuilder()
              .setStartHandoff(
                  StartHandoff.newBuilder()
                      .setEpoch(MetadataQueries.getLastEpoch(context.getMetadata()).value() + 1)
                      .setTarget(
                          AssignmentUpdates.createUpdate(
                              context.getEpoch().value(), context.getAssignment(), target))
                      .setCause(cause)));
    }
  }

  /** Cancels the handoff, which must be preparing, and delays the next one. */
  private void cancelPreparation(String cause, Runnable onCancelled) {
    events.setCancellationCause(cause);
    writer.proposeCommand(
        MetadataCommand.newBuilder()
            .setCancelHandoff(context.getMetadata().getHandoff().getEpoch()),
        () -> {
          scheduleRetry(cause);
          onCancelled.run();
        });
  }

  private void scheduleRetry(String cause) {
    lastFailure = cause;
    failureCount++;
    retryNanos = context.getNowNanos() + RETRY_BACKOFF.getDelay(failureCount).toNanos();
  }

  /** Forgets the failures of a move that is no longer needed. */
  public void resetBackoff() {
    failedJoiners.clear();
    failureCount = 0;
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MOVE;
  }

  @Override
  public void advance() {
    events.recordTransitions();
    boolean blocksMove = isMoveWaiting;
    isMoveWaiting = false;
    Handoff handoff = context.getMetadata().getHandoff();
    if (handoff.getPhase() == Handoff.Phase.PHASE_NONE) {
      participants = null;
      return;
    }
    if (participants == null || participants.getEpoch().value() != handoff.getEpoch()) {
      participants = new Participants(context, membership);
    }
    missingCopyCount =
        handoff.getPhase() == Handoff.Phase.PHASE_PREPARING
            ? backups.countCopiesMissingForHandoff()
            : 0;
    if (participants.recordProgress(
            missingCopyCount, missingCopyCount > 0 ? backups.getDownloads().getProgressCount() : 0)
        && failureCount < MAX_PROGRESSING_FAILURE_COUNT) {
      progressCount++;
    }
    switch (handoff.getPhase()) {
      case PHASE_PREPARING -> prepare(handoff, participants);
      case PHASE_COMMITTED -> {
        participants.sendBarrierTriggers();
        if (participants.haveReached(HandoffStep.HANDOFF_STEP_TRANSFERRED)) {
          writer.proposeCommand(
              MetadataCommand.newBuilder().setSwitchOwnership(handoff.getEpoch()));
        }
      }
      case PHASE_SWITCHED -> {
        silenceCancellationCount = 0;
        resetBackoff();
        if (hasCheckpoint(handoff, blocksMove)
            && (!isAwaitingReplication(handoff) || participants.isStalledFor(PROGRESS_TIMEOUT))
            && participants.haveReached(HandoffStep.HANDOFF_STEP_ANSWERING)) {
          writer.proposeCommand(MetadataCommand.newBuilder().setFinishHandoff(handoff.getEpoch()));
        }
      }
      case PHASE_NONE, UNRECOGNIZED -> {}
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    Handoff handoff = context.getMetadata().getHandoff();
    if (participants != null && participants.isStalledFor(PROGRESS_TIMEOUT)) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.PLANNED_MOVE,
              "A handoff (%s) waits for %s."
                  .formatted(handoff.getCause(), participants.describeDelay())));
    } else if (failureCount > 0) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.PLANNED_MOVE,
              "A handoff was cancelled and will be repeated: %s.".formatted(lastFailure)));
    }
    List<RetainedWorker> retained = context.getMetadata().getRetainedWorkersList();
    if (!retained.isEmpty()) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.PLANNED_MOVE,
              "Workers whose key groups have moved, and that wait for a checkpoint to save their output: %d, including %s."
                  .formatted(retained.size(), retained.getFirst().getWorker().getName())));
    }
  }

  /** While the store works, each handoff waits for it, so that a series of them saves something. */
  private boolean hasCheckpoint(Handoff handoff, boolean blocksMove) {
    return !MetadataQueries.isHandoffAwaitingCheckpoint(context.getMetadata())
        || (context.getConfig().checkpoint().backups()
            && checkpoints.isFailingSince(new CheckpointId(handoff.getCheckpointId()))
            && ReplicaIndex.isHandoffReplicated(context.getMetadata())
            && (blocksMove
                || handoff.getLeavingWorkersList().stream()
                    .noneMatch(
                        worker -> ReplicaIndex.hasUnsavedOutput(context.getMetadata(), worker))));
  }

  /**
   * Returns whether the new owners' backups are not yet in a replicated checkpoint (M7). One from
   * before the barrier can be restored only until the handoff ends.
   */
  private boolean isAwaitingReplication(Handoff handoff) {
    ClusterMetadata metadata = context.getMetadata();
    return context.getConfig().checkpoint().backups()
        && handoff.getTarget().getWorkersCount() > 1
        && metadata.hasReplicatedCheckpoint()
        && metadata.getReplicatedCheckpoint().getCheckpointId() <= handoff.getCheckpointId();
  }

  private void prepare(Handoff handoff, Participants workers) {
    Optional<Participants.PreparationFailure> failure =
        workers.findPreparationFailure(PROGRESS_TIMEOUT);
    if (failure.isPresent()) {
      List<WorkerSession> joiners = List.copyOf(membership.getJoiners());
      writer.proposeCommand(
          MetadataCommand.newBuilder().setCancelHandoff(handoff.getEpoch()),
          () -> recordCancellation(failure.get(), joiners));
      events.setCancellationCause(failure.get().cause());
      return;
    }
    if (!membership.getSuspects().isEmpty() && keepsAllOwners() && maySilenceMembers()) {
      cancelPreparation(
          "suspected %s during its preparation"
              .formatted(membership.getSuspects().iterator().next().getName()),
          () -> silenceCancellationCount++);
      return;
    }
    workers.sendPlans();
    // A job that lags may need the move, for memory, cores or a reader of its splits (L9, M6).
    if (missingCopyCount > 0
        && membership.getBacklogMillis()
            < context.getConfig().recovery().unhealthyTimeout().toMillis()
        && workers.isStalledFor(PROGRESS_TIMEOUT)
        && keepsAllOwners()
        && countSplits(handoff.getTarget()) == countSplits(context.getAssignment())) {
      cancelPreparation(
          "its backups made no progress for %d s".formatted(PROGRESS_TIMEOUT.toSeconds()),
          () -> {});
      return;
    }
    // A backup that makes no progress holds up neither a drain nor new splits (M6).
    if (workers.haveReached(HandoffStep.HANDOFF_STEP_PREPARED)
        && (missingCopyCount == 0 || workers.isStalledFor(PROGRESS_TIMEOUT))
        && membership.getJoiners().stream().noneMatch(WorkerSession::isSuspected)
        && writer.isIdle()) {
      checkpoints.allocateHandoffBarrier(new OwnershipEpoch(handoff.getEpoch()));
    }
  }

  /**
   * Returns whether the preparation's work may be what silences members (S3). A brief silence or a
   * degraded machine does not count. Each cancellation raises the limit, so a machine that often
   * pauses cannot prevent every join.
   */
  private boolean maySilenceMembers() {
    Duration timeout = context.getConfig().recovery().suspicionTimeout();
    List<WorkerSession> silent =
        membership.getSuspects().stream()
            .filter(suspect -> !membership.isDegraded(suspect))
            .filter(
                suspect -> context.getLoop().hasElapsed(suspect.getSilenceStartNanos(), timeout))
            .toList();
    return WorkerSession.countMachines(silent)
        > silenceCancellationCount
            + WorkerSession.countMachines(membership.getMembers()) / MACHINES_PER_TOLERATED_SILENCE;
  }

  private static int countSplits(Assignment assignment) {
    return assignment.getWorkersList().stream().mapToInt(WorkerAssignment::getSplitsCount).sum();
  }

  private void recordCancellation(
      Participants.PreparationFailure failure, List<WorkerSession> joiners) {
    scheduleRetry(failure.cause());
    Set<String> failingMachines =
        (failure.failingJoiners().isEmpty() ? joiners : failure.failingJoiners())
            .stream()
                .map(worker -> worker.getDescriptor().getMachine())
                .collect(Collectors.toSet());
    // One failure can be a reset connection. A joining worker that keeps failing would block every
    // other move. A machine that returns from a quarantine gets no retry (S4).
    for (WorkerSession worker : joiners) {
      boolean keepsFailing =
          failure.failingJoiners().contains(worker)
              && (!failedJoiners.add(worker.getIncarnation()) || failure.isTimeout());
      if (keepsFailing
          || (health.wasUnhealthy(worker)
              && failingMachines.contains(worker.getDescriptor().getMachine()))) {
        health.quarantineWorker(worker, "cannot take key groups: " + failure.cause());
      }
    }
  }
}
