package io.keyflow.coordinator.status;

import io.keyflow.protocol.metadata.RecoveryRecord;
import org.jspecify.annotations.Nullable;

/**
 * The phases of one attempt. Each {@code ...Ms} value is the end of a phase on the slowest worker,
 * in milliseconds after {@code originTimeMs}, or null if the phase has not ended or did not occur.
 *
 * @param originTimeMs epoch time of the lost worker's last heartbeat, the failure report or the
 *     start of the move
 * @param prefetchMs always null; the status JSON of release 0.1.0 has this field
 * @param servingMs when every key group was registered in an activated attempt
 */
public record RecoveryTimeline(
    long attempt,
    String cause,
    long restoredCheckpointId,
    CheckpointKind restoredCheckpointKind,
    long originTimeMs,
    @Nullable Long detectionMs,
    @Nullable Long prefetchMs,
    long commitMs,
    @Nullable Long rollbackMs,
    @Nullable Long restoreMs,
    @Nullable Long seekMs,
    @Nullable Long replayMs,
    @Nullable Long activationMs,
    @Nullable Long servingMs) {
  /** The cause of an attempt that follows no fault: the first, or one after a stop or a restore. */
  public static final String JOB_START_CAUSE = "job start";

  public static RecoveryTimeline fromRecord(RecoveryRecord recovery) {
    return new RecoveryTimeline(
        recovery.getAttempt(),
        recovery.getCause(),
        recovery.getRestoredCheckpointId(),
        recovery.getRestoredFromBackups() ? CheckpointKind.REPLICATED : CheckpointKind.DURABLE,
        recovery.getOriginTimeMillis(),
        recovery.hasDetectionMillis() ? recovery.getDetectionMillis() : null,
        null,
        recovery.getCommitMillis(),
        recovery.hasRollbackMillis() ? recovery.getRollbackMillis() : null,
        recovery.hasRestoreMillis() ? recovery.getRestoreMillis() : null,
        recovery.hasSeekMillis() ? recovery.getSeekMillis() : null,
        recovery.hasReplayMillis() ? recovery.getReplayMillis() : null,
        recovery.hasActivationMillis() ? recovery.getActivationMillis() : null,
        recovery.hasServingMillis() ? recovery.getServingMillis() : null);
  }
}
