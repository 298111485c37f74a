package io.keyflow.operators;

/**
 * How the calls of one operator have used the processing time. A fallback restores the order of
 * events only for stages that depend on it (R2).
 *
 * <p>Thread ownership: the keyed task. A write by an abandoned call is harmless.
 */
public final class ProcessingTimeUsage {
  private boolean isUsed;
  private long minTimerDelayMillis = Long.MAX_VALUE;
  private long maxTimerDelayMillis;

  /** Returns whether a call has read the processing time or registered a timer in that domain. */
  public boolean isUsed() {
    return isUsed;
  }

  /** Returns the least delay of a registered timer, or {@code Long.MAX_VALUE}. */
  public long getMinTimerDelayMillis() {
    return minTimerDelayMillis;
  }

  /** Returns the greatest time from a timer's registration until it is due, or 0. */
  public long getMaxTimerDelayMillis() {
    return maxTimerDelayMillis;
  }

  void recordRead() {
    isUsed = true;
  }

  void recordTimer(long timestamp, long processingMillis, long wallMillis) {
    isUsed = true;
    maxTimerDelayMillis =
        Math.max(maxTimerDelayMillis, Math.max(timestamp, wallMillis) - wallMillis);
    minTimerDelayMillis =
        Math.min(minTimerDelayMillis, Math.max(timestamp, processingMillis) - processingMillis);
  }
}
