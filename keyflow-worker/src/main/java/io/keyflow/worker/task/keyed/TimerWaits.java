package io.keyflow.worker.task.keyed;

import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.task.SourceConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * What a keyed task's timers and event time wait for in one epoch, for the status.
 *
 * <p>Thread ownership: the task's thread writes, and any thread may read.
 */
final class TimerWaits {
  /** A timer limit can be outdated for a moment while an idle stage resumes. */
  private static final long MIN_REPORTED_WAIT_NANOS = 5_000_000_000L;

  private final String stageName;
  private final Duration maxTimerDelay;
  private long inputWaitStartNanos = Long.MAX_VALUE;
  private volatile boolean isInputWaitReported;
  private long limitMillis = Watermark.NO_TIMER_LIMIT;
  private long limitStartNanos;
  private volatile long reportedLimitMillis = Watermark.NO_TIMER_LIMIT;

  TimerWaits(String stageName, Duration maxTimerDelay) {
    this.maxTimerDelay = maxTimerDelay;
    this.stageName = stageName;
  }

  /** Sets whether an overdue processing-time timer waits for the input (T1). */
  void recordInputWait(boolean isWaiting, long nowNanos) {
    inputWaitStartNanos = isWaiting ? Math.min(inputWaitStartNanos, nowNanos) : Long.MAX_VALUE;
    boolean isReported = isWaiting && nowNanos - inputWaitStartNanos >= MIN_REPORTED_WAIT_NANOS;
    if (isReported != isInputWaitReported) {
      isInputWaitReported = isReported;
    }
  }

  /** Records the input's watermark, before its timer limit is applied. */
  void recordWatermark(Watermark watermark, long nowNanos) {
    long newLimitMillis =
        watermark.millis() > watermark.timerLimitMillis()
            ? watermark.timerLimitMillis()
            : Watermark.NO_TIMER_LIMIT;
    if (newLimitMillis != limitMillis) {
      limitMillis = newLimitMillis;
      limitStartNanos = nowNanos;
    }
    reportedLimitMillis =
        nowNanos - limitStartNanos >= MIN_REPORTED_WAIT_NANOS
            ? limitMillis
            : Watermark.NO_TIMER_LIMIT;
  }

  Optional<WaitCondition> getWaitCondition() {
    if (isInputWaitReported) {
      return createCondition(
          "Processing-time timers of stage '%s' wait until it has applied the input up to their timestamps, with the results of its asynchronous calls. A partition that does not advance, or a held key of an earlier stage, delays them %s."
              .formatted(
                  stageName,
                  maxTimerDelay.equals(SourceConfig.UNLIMITED_TIMER_DELAY)
                      ? "until it continues, unless `source.max-timer-delay` is set"
                      : "by at most %d s (`source.max-timer-delay`)"
                          .formatted(maxTimerDelay.toSeconds())));
    }
    long watermarkMillis = reportedLimitMillis;
    return watermarkMillis == Watermark.NO_TIMER_LIMIT
        ? Optional.empty()
        : createCondition(
            "Event time of stage '%s' waits at %s for a window or timer of an earlier stage whose sources are idle. It continues with their next events, or if they use withIdleAdvance."
                .formatted(stageName, Instant.ofEpochMilli(watermarkMillis)));
  }

  private static Optional<WaitCondition> createCondition(String message) {
    return Optional.of(
        WaitCondition.newBuilder()
            .setKind(WaitCondition.Kind.KIND_SOURCE_LAG)
            .setMessage(message)
            .build());
  }
}
