package io.keyflow.worker.task.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.RetryProgress;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * When the failed records of one split are retried. The {@link SourceRetrier} changes the fields,
 * and the split's position carries them to the next epoch (S2). A recovery retries at once, because
 * a restart may have removed the cause, but continues the hold delay and the delay after a timeout.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitRetrySchedule {
  /** Another timeout of the same code would stop all splits of the task for its duration. */
  static final long FIRST_TIMEOUT_DELAY_NANOS = 30_000_000_000L;

  /** The offset of the record that has blocked the split since {@code blockedSinceNanos}. */
  long blockedOffset = Long.MIN_VALUE;

  long blockedSinceNanos;
  long headDueNanos = Long.MIN_VALUE;
  boolean isHeadRetryRequested;
  long heldDueNanos = Long.MIN_VALUE;
  long timeoutDueNanos;
  long rejectionEndOffset = Long.MIN_VALUE;
  int heldIndex;
  int heldPassCount;

  private final Clock clock;
  private final String jobFingerprint;
  private final boolean isRecovery;

  SplitRetrySchedule(Clock clock, String jobFingerprint, boolean isRecovery) {
    this.clock = clock;
    this.jobFingerprint = jobFingerprint;
    this.isRecovery = isRecovery;
    timeoutDueNanos = clock.getElapsedNanos() + FIRST_TIMEOUT_DELAY_NANOS;
  }

  /** Continues from {@code position}, and returns the failures of its next record, if any. */
  @Nullable HeldRecord restorePosition(SplitPosition position) {
    RetryProgress progress = position.getRetryProgress();
    if (!position.hasRetryProgress() || !progress.getJobFingerprint().equals(jobFingerprint)) {
      return null;
    }
    long nowNanos = clock.getElapsedNanos();
    timeoutDueNanos = nowNanos + MILLISECONDS.toNanos(progress.getTimeoutDelayMillis());
    rejectionEndOffset = progress.getRejectionEndOffset();
    if (!isRecovery) {
      headDueNanos = nowNanos + MILLISECONDS.toNanos(progress.getBlockingDelayMillis());
      heldDueNanos = nowNanos + MILLISECONDS.toNanos(progress.getHeldDelayMillis());
      heldIndex = progress.getHeldIndex();
      heldPassCount = progress.getHeldPassCount();
    }
    if (!progress.hasBlockingRecord()) {
      return null;
    }
    // Without a first failure time, the immediate retry that starts the hold delay is still to
    // come.
    blockedOffset =
        progress.getBlockingRecord().getFirstFailureMillis() == 0
            ? Long.MIN_VALUE
            : progress.getBlockingRecord().getOffset();
    blockedSinceNanos = nowNanos - MILLISECONDS.toNanos(progress.getBlockedMillis());
    isHeadRetryRequested = progress.getBlockingRetryRequested();
    return progress.getBlockingRecord();
  }

  /** {@code position} must have its offset and its held records. */
  void writePosition(SplitPosition.Builder position, @Nullable HeldRecord failedHead) {
    position.clearRetryProgress();
    if (failedHead == null
        && position.getHeldRecordsCount() == 0
        && position.getNextOffset() >= rejectionEndOffset) {
      return;
    }
    long nowNanos = clock.getElapsedNanos();
    RetryProgress.Builder progress =
        RetryProgress.newBuilder()
            .setJobFingerprint(jobFingerprint)
            .setHeldDelayMillis(measureMillis(nowNanos, heldDueNanos))
            .setTimeoutDelayMillis(measureMillis(nowNanos, timeoutDueNanos))
            .setHeldIndex(heldIndex)
            .setHeldPassCount(heldPassCount)
            .setRejectionEndOffset(rejectionEndOffset);
    if (failedHead != null) {
      progress
          .setBlockingRecord(failedHead.toBuilder().clearValue().clearAttributes())
          .setBlockedMillis(
              failedHead.getOffset() == blockedOffset
                  ? measureMillis(blockedSinceNanos, nowNanos)
                  : 0)
          .setBlockingDelayMillis(measureMillis(nowNanos, headDueNanos))
          .setBlockingRetryRequested(isHeadRetryRequested);
    }
    position.setRetryProgress(progress);
  }

  private static long measureMillis(long startNanos, long endNanos) {
    return endNanos <= startNanos ? 0 : NANOSECONDS.toMillis(endNanos - startNanos);
  }
}
