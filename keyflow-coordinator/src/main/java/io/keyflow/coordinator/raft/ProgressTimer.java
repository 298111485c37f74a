package io.keyflow.coordinator.raft;

import java.util.concurrent.TimeUnit;

/** Measures for how long a member has had entries to apply, and applied none. Thread-safe. */
final class ProgressTimer {
  private boolean wasWaiting;
  private long lastAppliedIndex;
  private long waitStartNanos;

  /** Records a sample, and returns the duration of the stall up to it in milliseconds. */
  synchronized long measureStallMillis(boolean isWaiting, long appliedIndex) {
    long nowNanos = System.nanoTime();
    if (!isWaiting || !wasWaiting || appliedIndex != lastAppliedIndex) {
      waitStartNanos = nowNanos;
    }
    wasWaiting = isWaiting;
    lastAppliedIndex = appliedIndex;
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - waitStartNanos);
  }
}
