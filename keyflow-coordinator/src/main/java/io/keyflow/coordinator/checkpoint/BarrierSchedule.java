package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.leader.ControlLoop;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.replication.BackupController;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.config.CheckpointConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the next barrier starts, what it saves, and how long its alignment may take. An
 * alignment blocks inputs, so barriers without a snapshot are in flight for at most half of the
 * time (M6). Confined to the control thread.
 */
final class BarrierSchedule {
  private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(250);

  /** Barriers slow a replay down, so only one that takes longer than this is replicated. */
  private static final Duration REPLAY_DELAY = Duration.ofSeconds(1);

  /** Queries that waited during a recovery are answered before an upload competes with them. */
  private static final Duration DELAY_AFTER_REPLAY = Duration.ofMillis(750);

  /** A snapshot occupies memory until it is uploaded, and a requested checkpoint waits for it. */
  private static final Duration MAX_UPLOAD_SPREAD = Duration.ofSeconds(4);

  /** Bounds the objects that a restore reads, and the size of an entry's manifest. */
  private static final int MAX_LOG_LENGTH = 100;

  /**
   * A sink's outage retains every entry with output. Beyond this many, only snapshots are saved.
   */
  private static final int MAX_UNPUBLISHED_ENTRY_COUNT = 600;

  private static final Duration MIN_ALIGNMENT_TIMEOUT = Duration.ofSeconds(1);

  /** The timeout follows the latest duration, so that barriers also complete under a backlog. */
  private static final int ALIGNMENT_TIMEOUT_FACTOR = 3;

  /** The catch-up after a recovery or a short pause stays below this. */
  private static final Duration MIN_BACKLOG = Duration.ofSeconds(2);

  /**
   * Survivors undo an interval, an alignment and what they process until a loss is detected (M4).
   */
  private static final int MIN_INTERVALS_PER_UNDO_LOG = 3;

  /**
   * Keys expire, and owners notice a lost backup, only at a barrier. So an idle job gets one after
   * this long, which by default its durable checkpoint precedes.
   */
  private static final Duration MAX_IDLE_INTERVAL = Duration.ofSeconds(15);

  /** A handoff copies a bounded amount of state per barrier. */
  private static final Duration MAX_HANDOFF_INTERVAL = Duration.ofMillis(250);

  private final LeaderContext context;
  private final ControlLoop loop;
  private final CheckpointConfig config;
  private final Membership membership;
  private final BackupController backups;
  private final JobActivity activity;
  private final PublicationPace publicationPace = new PublicationPace();
  private final long maxAlignmentTimeoutNanos;
  private AttemptId attempt = AttemptId.NONE;
  private long attemptStartNanos;
  private long lastReplayNanos;
  private long lastBarrierNanos;
  private long lastHandoffEpoch;
  private boolean isFirstHandoffBarrierPending;
  private long nextBarrierNanos;
  private long alignmentTimeoutNanos = MIN_ALIGNMENT_TIMEOUT.toNanos();
  private long alignmentPauseEndNanos;
  private long lastUploadNanos;
  private long lastSnapshotNanos;
  private boolean isSnapshotAborted;
  private long snapshotRetryNanos;
  private long lastDurableNanos;
  private long uploadRetryNanos;
  private int uploadFailureCount;
  private boolean isReplicationRequired;

  BarrierSchedule(
      LeaderContext context,
      Membership membership,
      BackupController backups,
      JobActivity activity) {
    this.context = context;
    this.loop = context.getLoop();
    this.config = context.getConfig().checkpoint();
    this.membership = membership;
    this.backups = backups;
    this.activity = activity;
    maxAlignmentTimeoutNanos = Math.max(config.interval().toNanos(), alignmentTimeoutNanos);
    // A new leader continues its predecessor's period, so that frequent failovers cannot prevent
    // durable checkpoints.
    ClusterMetadata metadata = context.getMetadata();
    boolean isNew = metadata.getCheckpointsCount() == 0;
    lastUploadNanos =
        isNew
            ? context.getNowNanos()
            : convertToNanos(MetadataQueries.getDurableCheckpoint(metadata).getTriggerTimeMillis());
    lastSnapshotNanos =
        isNew
            ? lastUploadNanos
            : convertToNanos(MetadataQueries.getLatestSnapshot(metadata).getTriggerTimeMillis());
    lastDurableNanos = lastUploadNanos;
  }

  /** Call it once per step, before asking what is due. */
  void observeAttempt() {
    if (!attempt.equals(context.getAttemptNumber())) {
      attempt = context.getAttemptNumber();
      attemptStartNanos = context.getNowNanos();
      // Promoted key groups get their backups at barriers, so no earlier pause delays the first.
      nextBarrierNanos = 0;
      alignmentPauseEndNanos = 0;
    }
    if (context.getMetadata().getHandoff().getEpoch() > lastHandoffEpoch) {
      lastHandoffEpoch = context.getMetadata().getHandoff().getEpoch();
      isFirstHandoffBarrierPending = true;
      nextBarrierNanos =
          Math.min(nextBarrierNanos, context.getNowNanos() + MAX_HANDOFF_INTERVAL.toNanos());
    }
    if (!MetadataQueries.isServing(context.getMetadata())) {
      lastReplayNanos = context.getNowNanos();
    }
  }

  /** Returns whether barriers become replicated checkpoints. A handoff copies state by them. */
  boolean isReplicationEnabled() {
    return isReplicationRequired
        || context.getMetadata().hasHandoff()
        || (config.backups() && membership.getMembers().size() > 1);
  }

  /** A deployment starts from a replicated checkpoint, even if the job has no backups. */
  void setReplicationRequired(boolean isRequired) {
    isReplicationRequired = isRequired;
  }

  boolean isReplicationDue() {
    ClusterMetadata metadata = context.getMetadata();
    return loop.hasReached(nextBarrierNanos)
        && (MetadataQueries.isServing(metadata) || loop.hasElapsed(attemptStartNanos, REPLAY_DELAY))
        && (metadata.hasHandoff()
            || context.getNowNanos() - lastBarrierNanos >= computePauseNanos()
            || backups.isSeeding());
  }

  /** {@code isRequested} overrides the intervals, but not the delay after a failure. */
  boolean isUploadDue(boolean isRequested, boolean isOtherwiseDue) {
    // Frequent recoveries from replicated checkpoints must not keep every later one from becoming
    // durable (M2).
    boolean isOverdue =
        context.getMetadata().getAttempt().getReplicatedCheckpointId() != 0
            && loop.hasElapsed(lastDurableNanos, config.interval().multipliedBy(2));
    boolean isReplayOver =
        isOverdue
            || (MetadataQueries.isServing(context.getMetadata())
                && loop.hasElapsed(lastReplayNanos, DELAY_AFTER_REPLAY))
            || loop.hasElapsed(attemptStartNanos, config.interval());
    return loop.hasReached(uploadRetryNanos)
        && (isRequested || (isReplayOver && (uploadFailureCount > 0 || isOtherwiseDue)));
  }

  boolean isSnapshotDue(boolean isRequested) {
    // A snapshot would compete with the repeated entry for the store, and be aborted with it.
    return loop.hasReached(snapshotRetryNanos)
        && (isRequested || uploadFailureCount == 0 || !config.isLogEnabled())
        && (isRequested
            || isSnapshotAborted
            || loop.hasElapsed(lastSnapshotNanos, computeSnapshotInterval())
            || MetadataQueries.getLogLength(context.getMetadata()) >= MAX_LOG_LENGTH);
  }

  /**
   * Returns whether a periodic snapshot should follow one more entry. Its own entry waits until the
   * bases are encoded, which must not add to the age of output that is already due.
   */
  boolean shouldSaveBeforeSnapshot() {
    long dueNanos = lastSnapshotNanos + config.interval().toNanos();
    long nowNanos = context.getNowNanos();
    return config.isLogEnabled()
        && lastUploadNanos < dueNanos
        && dueNanos <= nowNanos
        && nowNanos - lastUploadNanos > config.saveInterval().toNanos() / 2
        && !activity.isSaved()
        && computeBacklogPauseNanos() == 0
        && publicationPace.getPauseNanos() == 0;
  }

  void observeOutput() {
    publicationPace.observeOutput(context.getMetadata(), context.getNowNanos());
  }

  /** Returns whether the checkpoint log should get an entry. An idle job gets none (D4). */
  boolean isEntryDue() {
    return config.isLogEnabled()
        && loop.hasElapsed(lastUploadNanos, config.saveInterval())
        && loop.hasReached(alignmentPauseEndNanos)
        && !activity.isSaved()
        && context.getNowNanos() - lastUploadNanos
            >= Math.max(computeBacklogPauseNanos(), publicationPace.getPauseNanos())
        && context.getMetadata().getCheckpointsCount()
            < MAX_UNPUBLISHED_ENTRY_COUNT + (long) config.retainedCount() * MAX_LOG_LENGTH;
  }

  /** Returns whether the next upload is an entry of the checkpoint log, and not only a snapshot. */
  boolean needsEntry() {
    return config.isLogEnabled()
        && !(activity.isSaved()
            && MetadataQueries.getLogLength(context.getMetadata()) == 0
            && loop.hasElapsed(lastSnapshotNanos, config.interval()));
  }

  /**
   * The first barrier of a handoff seeds the new owners. If alignments are so slow that the next
   * upload would supersede it, that upload starts early and seeds them instead.
   */
  private Duration computeSnapshotInterval() {
    return !config.isLogEnabled()
            && isFirstHandoffBarrierPending
            && alignmentTimeoutNanos > MIN_ALIGNMENT_TIMEOUT.toNanos()
        ? config.interval().minusNanos(alignmentTimeoutNanos)
        : config.interval();
  }

  Duration getAlignmentTimeout() {
    return Duration.ofNanos(alignmentTimeoutNanos);
  }

  /** Returns the time over which the workers spread the uploads of a periodic snapshot. */
  static Duration computeUploadSpread(CheckpointConfig config) {
    return Collections.min(
        List.of(config.interval().dividedBy(3), config.timeout().dividedBy(4), MAX_UPLOAD_SPREAD));
  }

  /** Returns the number of uploads that have failed since the last durable checkpoint. */
  int getUploadFailureCount() {
    return uploadFailureCount;
  }

  void recordBarrier() {
    isFirstHandoffBarrierPending = false;
    lastBarrierNanos = context.getNowNanos();
    nextBarrierNanos = lastBarrierNanos + getReplicationInterval().toNanos();
  }

  /** Records that a barrier has been acknowledged by every worker, or has timed out. */
  void recordAlignment(Barrier barrier) {
    if (barrier.hasSnapshot()) {
      return; // A snapshot for the store takes longer, which says nothing of the next barrier.
    }
    long nowNanos = context.getNowNanos();
    long durationNanos = nowNanos - barrier.getTriggerNanos();
    alignmentTimeoutNanos =
        Math.clamp(
            ALIGNMENT_TIMEOUT_FACTOR * durationNanos,
            MIN_ALIGNMENT_TIMEOUT.toNanos(),
            maxAlignmentTimeoutNanos);
    alignmentPauseEndNanos = nowNanos + Math.min(durationNanos, maxAlignmentTimeoutNanos);
    nextBarrierNanos = Math.max(nextBarrierNanos, alignmentPauseEndNanos);
  }

  void recordUpload(long triggerMillis, boolean hasSnapshot) {
    lastUploadNanos = convertToNanos(triggerMillis);
    if (hasSnapshot) {
      lastSnapshotNanos = lastUploadNanos;
      isSnapshotAborted = false;
    }
  }

  /** Keeps requested entries within the checkpoint log's rate of writes (D4). */
  void recordLogWrites(long writeCount) {
    long pauseNanos = TimeUnit.SECONDS.toNanos(writeCount) / LogWriters.MAX_WRITES_PER_SECOND;
    uploadRetryNanos = context.getNowNanos() + Math.min(pauseNanos, config.interval().toNanos());
  }

  void recordDurable() {
    uploadFailureCount = 0;
    lastDurableNanos = context.getNowNanos();
  }

  /**
   * {@code failureCount} counts the consecutive snapshots that the store or a worker has failed.
   */
  void recordAbortedSnapshot(int failureCount) {
    isSnapshotAborted = true;
    snapshotRetryNanos = failureCount == 0 ? 0 : computeRetryNanos(failureCount);
  }

  /** An upload that a recovery has interrupted is repeated without a backoff. */
  void recordFailure(Upload upload) {
    uploadFailureCount++;
    if (upload.getAttempt().equals(context.getAttemptNumber())) {
      uploadRetryNanos = Math.max(uploadRetryNanos, computeRetryNanos(uploadFailureCount));
    }
    isSnapshotAborted |= !upload.isLogged();
  }

  private long computeRetryNanos(int failureCount) {
    var backoff = new Backoff(INITIAL_RETRY_DELAY, config.interval());
    return context.getNowNanos() + backoff.getDelay(failureCount).toNanos();
  }

  private long convertToNanos(long triggerMillis) {
    long ageMillis =
        Math.clamp(context.getWallMillis() - triggerMillis, 0, config.interval().toMillis());
    return context.getNowNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
  }

  private long computePauseNanos() {
    return activity.isIdle() ? MAX_IDLE_INTERVAL.toNanos() : computeBacklogPauseNanos();
  }

  /**
   * Under a backlog, rarer barriers merge more changes of a key, and a recovery then replays no
   * more than the job is already behind (M6). See journal/replication-cost.md.
   */
  private long computeBacklogPauseNanos() {
    long backlogNanos = activity.estimateBacklog().toNanos();
    return backlogNanos > MIN_BACKLOG.toNanos()
        ? Math.min(
            Math.min(backlogNanos, maxAlignmentTimeoutNanos),
            activity.estimateUndoRetentionNanos() / MIN_INTERVALS_PER_UNDO_LOG)
        : 0;
  }

  private Duration getReplicationInterval() {
    return context.getMetadata().hasHandoff()
            && config.replicationInterval().compareTo(MAX_HANDOFF_INTERVAL) > 0
        ? MAX_HANDOFF_INTERVAL
        : config.replicationInterval();
  }
}
