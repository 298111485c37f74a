package io.keyflow.operators;

/**
 * Finds the latest processing-time timer that the job's code registers up to a limit, so that a
 * fallback can wait for it (R2).
 *
 * <p>Thread ownership: the keyed task.
 */
public final class RegisteredTimerTracker {
  private long limitMillis = Long.MIN_VALUE;
  private boolean includesEventCalls;
  private long maxTimestamp = Long.MIN_VALUE;

  RegisteredTimerTracker() {}

  /** Tracks the timers up to {@code limitMillis} that timers, and optionally events, register. */
  public void setLimit(long limitMillis, boolean includesEventCalls) {
    this.limitMillis = limitMillis;
    this.includesEventCalls = includesEventCalls;
  }

  public void setMaxTimestamp(long timestamp) {
    maxTimestamp = timestamp;
  }

  /** Returns the greatest tracked timestamp, or the limit if that is less. */
  public long getMaxTimestamp() {
    return Math.min(maxTimestamp, limitMillis);
  }

  void addTimer(long timestamp, boolean isEventCall) {
    if (timestamp <= limitMillis && (includesEventCalls || !isEventCall)) {
      maxTimestamp = Math.max(maxTimestamp, timestamp);
    }
  }
}
