package io.keyflow.worker.control;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.AttemptPlan;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.lease.OwnershipLease;
import io.keyflow.worker.serving.ServingState;
import java.util.BitSet;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of this worker's current attempt, and its effect on serving.
 *
 * <pre>
 * any         → RESTORING    a plan arrives that makes this worker a member
 * any         → STANDBY      a plan arrives that does not
 * RESTORING   → CATCHING_UP  every key group is rolled back or loaded
 * CATCHING_UP → CAUGHT_UP    the {@link CatchUpGate} opens
 * STANDBY     → CAUGHT_UP    the worker joins in a handoff, so it has nothing to replay
 * CAUGHT_UP   → STANDBY      a handoff ends that leaves it without a share
 * </pre>
 *
 * A failure keeps the phase until the next plan.
 *
 * <p>Thread ownership: the control thread.
 *
 * <p>Invariants: entering an attempt releases the previous lease permanently (L2). Queries are
 * served only in CAUGHT_UP (R2), except for the keys that no rollback has changed (R4).
 */
final class AttemptLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptLifecycle.class);

  private final NodeEnvironment environment;
  private final long incarnation;
  private final OwnershipLease lease;
  private final ServingState serving;
  private AttemptProgress progress;

  AttemptLifecycle(
      NodeEnvironment environment, long incarnation, OwnershipLease lease, ServingState serving) {
    this.environment = environment;
    this.incarnation = incarnation;
    this.lease = lease;
    this.serving = serving;
    this.progress =
        new AttemptProgress(
            AttemptId.NONE,
            OwnershipEpoch.NONE,
            Assignment.getDefaultInstance(),
            incarnation,
            CheckpointId.INITIAL,
            0);
  }

  AttemptProgress getProgress() {
    return progress;
  }

  /** Stops serving. Only afterwards may the caller roll state back or report the new attempt. */
  void enterAttempt(AttemptPlan plan, Assignment assignment) {
    progress =
        new AttemptProgress(
            new AttemptId(plan.getAttempt()),
            new OwnershipEpoch(plan.getEpoch()),
            assignment,
            incarnation,
            new CheckpointId(
                plan.hasReplicatedRestore()
                    ? plan.getReplicatedRestore().getCheckpointId()
                    : plan.getRestoreCheckpoint().getCheckpointId()),
            environment.getClock().getElapsedNanos());
    // First, so that no query is refused that could wait.
    serving.setRecoveringKeyGroups(
        plan.hasReplicatedRestore() ? progress.ownedKeyGroups : new BitSet());
    lease.releaseAttemptsBelow(plan.getAttempt());
    serving.stopServing();
    recordEvent("attempt_entered");
  }

  /** Records that the tasks have their plans, for which no log line may make them wait. */
  void finishLaunch() {
    progress.launchMicros = getElapsedMicros();
    LOG.info(
        "Entered attempt {} from checkpoint {} with {} key groups",
        progress.attempt.value(),
        progress.restoreCheckpointId.value(),
        progress.ownedKeyGroups.cardinality());
  }

  void recordMarkers() {
    progress.markerMicros = getElapsedMicros();
  }

  void finishRollback() {
    progress.phaseTimes.setRollbackMicros(getElapsedMicros());
  }

  void finishSeek() {
    progress.phaseTimes.setSeekMicros(getElapsedMicros());
  }

  void finishRestore() {
    progress.phaseTimes.setRestoreMicros(getElapsedMicros());
    changePhase(WorkerPhase.WORKER_PHASE_RESTORING, WorkerPhase.WORKER_PHASE_CATCHING_UP);
    recordEvent("attempt_restored");
  }

  /** {@code backlogReadNanos} is when this worker's own sources had read their backlog. */
  void finishCatchUp(long backlogReadNanos) {
    progress.phaseTimes.setCatchUpMicros(getElapsedMicros());
    changePhase(WorkerPhase.WORKER_PHASE_CATCHING_UP, WorkerPhase.WORKER_PHASE_CAUGHT_UP);
    if (progress.failure == null) {
      publishKeyGroups();
    }
    environment
        .getEventLog()
        .recordEvent(
            "attempt_caught_up",
            Map.of(
                "attempt", progress.attempt.value(),
                "checkpoint_id", progress.restoreCheckpointId.value(),
                "key_group_count", progress.ownedKeyGroups.cardinality(),
                "launch_ms", progress.launchMicros / 1000,
                "rollback_ms", progress.phaseTimes.getRollbackMicros() / 1000,
                "restore_ms", progress.phaseTimes.getRestoreMicros() / 1000,
                "seek_ms", progress.phaseTimes.getSeekMicros() / 1000,
                "backlog_read_ms",
                    Math.max(0, NANOSECONDS.toMillis(backlogReadNanos - progress.startNanos)),
                "marker_ms", progress.markerMicros / 1000));
    LOG.info(
        "Caught up in attempt {} after {} ms (rollback {} ms, restore {} ms, seek {} ms)",
        progress.attempt.value(),
        progress.phaseTimes.getCatchUpMicros() / 1000,
        progress.phaseTimes.getRollbackMicros() / 1000,
        progress.phaseTimes.getRestoreMicros() / 1000,
        progress.phaseTimes.getSeekMicros() / 1000);
  }

  boolean holdsLease() {
    return lease.isHeld(progress.attempt.value());
  }

  void enterHandoff() {
    changePhase(
        progress.workerIndex < 0
            ? WorkerPhase.WORKER_PHASE_STANDBY
            : WorkerPhase.WORKER_PHASE_CAUGHT_UP,
        WorkerPhase.WORKER_PHASE_CAUGHT_UP);
  }

  /** Returns a worker that the handoff has left without a share to STANDBY. */
  void leaveHandoff() {
    setArrivingKeyGroups(new BitSet());
    if (progress.workerIndex < 0) {
      changePhase(WorkerPhase.WORKER_PHASE_CAUGHT_UP, WorkerPhase.WORKER_PHASE_STANDBY);
      serving.stopServing();
    }
  }

  long getElapsedNanos() {
    return environment.getClock().getElapsedNanos();
  }

  long computeLagMillis(long readUpToNanos) {
    return serving.computeLagMillis(readUpToNanos);
  }

  void limitRestoredReadUpTo(long timeNanos) {
    serving.limitRestoredReadUpTo(timeNanos);
  }

  void setArrivingKeyGroups(BitSet keyGroups) {
    serving.setArrivingKeyGroups(keyGroups);
  }

  /** Refuses all queries for these key groups, including those in progress (H2). */
  void releaseKeyGroups(OwnershipEpoch epoch, BitSet keyGroups) {
    progress.ownedKeyGroups.andNot(keyGroups);
    publishKeyGroups();
    recordKeyGroups("key_groups_released", epoch, keyGroups);
  }

  /** Requires that the previous owner has released the key groups (H2). */
  void acquireKeyGroups(OwnershipEpoch epoch, BitSet keyGroups) {
    progress.ownedKeyGroups.or(keyGroups);
    publishKeyGroups();
    recordKeyGroups("key_groups_acquired", epoch, keyGroups);
  }

  void failAttempt(AttemptFailure failure) {
    progress.failure = failure;
    if (!leavesStateIntact(failure)) {
      serving.stopServing();
    }
    environment
        .getEventLog()
        .recordEvent(
            "attempt_failed",
            Map.of(
                "attempt",
                progress.attempt.value(),
                "kind",
                failure.getKind().name(),
                "cause",
                failure.getMessage()));
    LOG.warn("Attempt {} failed: {}", progress.attempt.value(), failure.getMessage());
  }

  /** Intact state is served until the next attempt starts. */
  private static boolean leavesStateIntact(AttemptFailure failure) {
    return failure.getKind() == AttemptFailure.Kind.KIND_CHANNEL
        || failure.getKind() == AttemptFailure.Kind.KIND_QUEUE_OVERRUN;
  }

  private void changePhase(WorkerPhase expected, WorkerPhase next) {
    if (progress.phase != expected) {
      throw new IllegalStateException(
          "Cannot enter %s in attempt %d: the phase is %s, expected %s"
              .formatted(next, progress.attempt.value(), progress.phase, expected));
    }
    progress.phase = next;
  }

  private void publishKeyGroups() {
    if (progress.failure == null || leavesStateIntact(progress.failure)) {
      serving.startServing(progress.attempt.value(), progress.ownedKeyGroups);
    }
  }

  private void recordKeyGroups(String type, OwnershipEpoch epoch, BitSet keyGroups) {
    if (!keyGroups.isEmpty()) {
      environment
          .getEventLog()
          .recordEvent(
              type,
              Map.of(
                  "attempt",
                  progress.attempt.value(),
                  "epoch",
                  epoch.value(),
                  "key_groups",
                  KeyGroupSets.formatRanges(keyGroups)));
    }
  }

  /** Returns at least 1, because 0 means that a phase has not ended. */
  private long getElapsedMicros() {
    return Math.max(
        1, NANOSECONDS.toMicros(environment.getClock().getElapsedNanos() - progress.startNanos));
  }

  private void recordEvent(String type) {
    environment
        .getEventLog()
        .recordEvent(
            type,
            Map.of(
                "attempt", progress.attempt.value(),
                "checkpoint_id", progress.restoreCheckpointId.value(),
                "key_group_count", progress.ownedKeyGroups.cardinality()));
  }
}
