package io.keyflow.worker.task;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.worker.shuffle.Watermark;

/**
 * The clocks and the lag of one split in one attempt.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitState {
  /** A longer gap between two samples means that the split was not being read in between. */
  private static final long MAX_SAMPLE_GAP_NANOS = 500_000_000;

  private static final long SOURCE_TIME_IDLE_TIMEOUT_NANOS = 1_000_000_000;

  private final SplitPosition start;
  private final int number;
  private long eventTimeMillis;
  private long sourceTimeMillis;
  private boolean hasNewRecords;
  private long lastSampleNanos;
  private long idleNanos;
  private long lastAtEndNanos = Long.MIN_VALUE;

  SplitState(SplitPosition start, int number, long nowNanos) {
    this.start = start;
    this.number = number;
    eventTimeMillis = start.hasEventTimeMillis() ? start.getEventTimeMillis() : Long.MIN_VALUE;
    sourceTimeMillis = start.hasSourceTimeMillis() ? start.getSourceTimeMillis() : Long.MIN_VALUE;
    lastSampleNanos = nowNanos;
  }

  /** Returns the split's number in the {@link SplitCatalog}. */
  int getNumber() {
    return number;
  }

  String getName() {
    return start.getId().getSplit();
  }

  io.keyflow.api.connector.SplitPosition getStartPosition() {
    return new io.keyflow.api.connector.SplitPosition(
        getName(), start.getIdentity(), start.getNextOffset());
  }

  void advanceSourceTime(long timestampMillis) {
    sourceTimeMillis = Math.max(sourceTimeMillis, timestampMillis);
    hasNewRecords = true;
  }

  void advanceEventTime(long watermarkMillis) {
    eventTimeMillis = Math.max(eventTimeMillis, watermarkMillis);
  }

  /** Records the reader's estimate after a poll. Only time spent polling counts as idle time. */
  void addLagSample(long lagRecords, long nowNanos) {
    boolean isIdle = lagRecords == 0 && !hasNewRecords && isSampleRecent(nowNanos);
    idleNanos = isIdle ? idleNanos + nowNanos - lastSampleNanos : 0;
    if (lagRecords == 0) {
      lastAtEndNanos = nowNanos;
    }
    hasNewRecords = false;
    lastSampleNanos = nowNanos;
  }

  /**
   * Estimates the time, on the monotonic clock, up to which the split's records have been read.
   * Returns {@code Long.MIN_VALUE} if unknown.
   */
  long estimateReadUpToNanos(long nowNanos, long wallMillis) {
    if (sourceTimeMillis == Long.MIN_VALUE) {
      return lastAtEndNanos;
    }
    return Math.max(lastAtEndNanos, nowNanos - MILLISECONDS.toNanos(wallMillis - sourceTimeMillis));
  }

  Watermark getEventTime(long idleTimeoutNanos, long nowNanos) {
    return new Watermark(eventTimeMillis, isIdleFor(idleTimeoutNanos, nowNanos));
  }

  Watermark getSourceTime(long nowNanos) {
    return new Watermark(sourceTimeMillis, isIdleFor(SOURCE_TIME_IDLE_TIMEOUT_NANOS, nowNanos));
  }

  SplitPosition createPosition(long nextOffset) {
    SplitPosition.Builder position = start.toBuilder().setNextOffset(nextOffset);
    if (eventTimeMillis != Long.MIN_VALUE) {
      position.setEventTimeMillis(eventTimeMillis);
    }
    if (sourceTimeMillis != Long.MIN_VALUE) {
      position.setSourceTimeMillis(sourceTimeMillis);
    }
    return position.build();
  }

  private boolean isIdleFor(long timeoutNanos, long nowNanos) {
    return idleNanos >= timeoutNanos && !hasNewRecords && isSampleRecent(nowNanos);
  }

  private boolean isSampleRecent(long nowNanos) {
    return nowNanos - lastSampleNanos <= MAX_SAMPLE_GAP_NANOS;
  }
}
