package io.keyflow.coordinator.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the cluster.
 *
 * @param deployment the one in progress
 * @param attempt 0 before the first attempt
 * @param ownershipEpoch rises with every attempt and every handoff
 * @param handoff the one in progress
 * @param completedCheckpointId the latest durable checkpoint
 * @param replicatedCheckpointId like its age, 0 if there is none
 * @param unprotectedKeyGroupCount those that have no backup at the replicated checkpoint
 * @param underprotectedKeyGroupCount those that have fewer than {@code checkpoint.backup-count}
 * @param skippedReplicationCount the replicated checkpoints that this leader has skipped
 * @param finished all sources are bounded and have ended, their events and the event-time timers
 *     are applied and saved, and all saved output is published
 * @param sourceLagOutdated a worker or a source is silent, so {@code sourceLagRecords} lacks the
 *     input since
 * @param lagMs an upper bound on the age of the input that the job has not processed
 * @param recordsPerSecond read from the sources; like {@code queriesPerSecond}, by the workers with
 *     a current sample
 * @param needlessRollbackCount this leader's attempts whose evicted workers all returned
 * @param machineLossTimeoutMs the longest silence that a member's machine needs to count as lost
 * @param operators the job's graph in topological order; empty until the leader has loaded the job
 * @param slowestWorker null unless one is clearly slower than the others, or short of CPU time
 * @param incidents the open ones, newest first
 * @param waitReasons everything that currently prevents serving, checkpoints, output or a planned
 *     move
 * @param redundancyGaps why the loss of one machine could need the store or end the quorum
 * @param recoveries the recent attempts, oldest first
 */
public record ClusterStatus(
    State state,
    Health health,
    String leader,
    long term,
    String clusterId,
    String job,
    String jobFingerprint,
    JobSummary jobCode,
    @Nullable DeploymentSummary deployment,
    long attempt,
    long ownershipEpoch,
    @Nullable HandoffSummary handoff,
    long restoredCheckpointId,
    CheckpointKind restoredCheckpointKind,
    long completedCheckpointId,
    long checkpointAgeMs,
    long replicatedCheckpointId,
    long replicatedCheckpointAgeMs,
    int unprotectedKeyGroupCount,
    int underprotectedKeyGroupCount,
    long skippedReplicationCount,
    long unpublishedRecordCount,
    boolean finished,
    long sourceLagRecords,
    boolean sourceLagOutdated,
    long lagMs,
    long rejectedRecordCount,
    double recordsPerSecond,
    double queriesPerSecond,
    long stateBytes,
    long keyCount,
    long heldKeyCount,
    long heldBytes,
    long needlessRollbackCount,
    long machineLossTimeoutMs,
    BalanceStatus balance,
    List<OperatorStatus> operators,
    @Nullable Bottleneck bottleneck,
    @Nullable String slowestWorker,
    List<HotKeyStatus> hotKeys,
    List<Incident> incidents,
    List<WaitReason> waitReasons,
    List<String> redundancyGaps,
    List<CoordinatorStatus> coordinators,
    List<ZoneStatus> zones,
    List<WorkerStatus> workers,
    List<RecoveryTimeline> recoveries) {

  /** All but {@code className} are null while the nodes run the job of their configuration. */
  public record JobSummary(
      String className,
      @Nullable String jarSha256,
      @Nullable String deploymentId,
      @Nullable Long deployTimeMs) {}

  /** {@code message} names what the phase waits for, and may be empty. */
  public record DeploymentSummary(String id, String phase, String message) {}

  /** {@code phase} is PREPARING, COMMITTED or SWITCHED. */
  public record HandoffSummary(long epoch, String phase, String cause) {}

  /** Whether the job needs attention. */
  public enum Health {
    HEALTHY,
    /** The job is running, with a wait reason or an open incident that is not a planned change. */
    DEGRADED,
    /** The state is not {@link State#RUNNING}. */
    UNAVAILABLE
  }

  /** Whether the job serves queries. */
  public enum State {
    /** No attempt has started yet. */
    STARTING,
    /** Every key group is served. */
    RUNNING,
    /** Some key groups are not served, and the cluster is restoring them. */
    RECOVERING,
    /** Recovery cannot proceed until one of the wait reasons is resolved. */
    WAITING,
    /** An operator has stopped the job. */
    SUSPENDED
  }
}
