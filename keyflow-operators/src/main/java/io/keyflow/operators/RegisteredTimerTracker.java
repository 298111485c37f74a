package io.keyflow.operators;

import io.keyflow.api.time.TimeDomain;

/**
 * Finds the latest processing-time timer that the job's code registers up to a limit, so that a
 * fallback can wait for it (R2).
 *
 * <p>Thread ownership: the keyed task.
 */
public final class RegisteredTimerTracker {
  private long limitMillis = Long.MIN_VALUE;
  private boolean includesEventCalls;
  private long lostTimeMillis;
  private long firedTimestamp;
  private boolean hasReadProcessingTime;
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

  /** Sets the processing time of the lost checkpoint. */
  public void setLostTimeMillis(long millis) {
    lostTimeMillis = millis;
  }

  void beginTimerCall(TimeDomain domain, long timestamp) {
    firedTimestamp = domain == TimeDomain.PROCESSING_TIME ? timestamp : Long.MIN_VALUE;
    hasReadProcessingTime = false;
  }

  void recordProcessingTimeRead() {
    hasReadProcessingTime = true;
  }

  void addTimer(long timestamp, boolean isEventCall, long processingTime) {
    boolean isRestoredTimerCall =
        !isEventCall && firedTimestamp != Long.MIN_VALUE && firedTimestamp <= lostTimeMillis;
    if (isRestoredTimerCall && !hasReadProcessingTime) {
      return; // It registers the same timer as in the lost checkpoint.
    }
    // A timer in the past was not computed from the present. A fired timer after the lost
    // checkpoint had fired before it only if the replay has postponed it.
    boolean mayBePostponed =
        (isEventCall || firedTimestamp <= lostTimeMillis)
            ? timestamp >= processingTime
            : firedTimestamp <= maxTimestamp;
    if (mayBePostponed && timestamp <= limitMillis && (includesEventCalls || !isEventCall)) {
      maxTimestamp = Math.max(maxTimestamp, timestamp);
    }
  }
}
