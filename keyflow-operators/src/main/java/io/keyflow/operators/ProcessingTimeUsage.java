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

  /** Returns whether a call has read the processing time or registered a timer in that domain. */
  public boolean isUsed() {
    return isUsed;
  }

  /** Returns the least delay of a registered timer, or {@code Long.MAX_VALUE}. */
  public long getMinTimerDelayMillis() {
    return minTimerDelayMillis;
  }

  void recordRead() {
    isUsed = true;
  }

  void recordTimer(long timestamp, long processingMillis) {
    isUsed = true;
    minTimerDelayMillis =
        Math.min(minTimerDelayMillis, Math.max(timestamp, processingMillis) - processingMillis);
  }
}
