package io.keyflow.coordinator.liveness;

/** What one coordinator concludes about a worker. Any heartbeat restores {@link #RESPONSIVE}. */
public enum LivenessState {
  RESPONSIVE,
  /**
   * Its connection has closed, its machine has left a probe unanswered, or it has been silent for
   * {@code recovery.suspicion-timeout}.
   */
  SUSPECTED,
  /** It has been silent for {@code recovery.eviction-timeout}, as a paused process is. */
  TIMED_OUT,
  /** It is silent, and its machine has answered no probe for {@code recovery.probe-timeout}. */
  MACHINE_LOST,
  /** Its connection has closed, and its machine refuses connections to its port. */
  EXITED;

  /** Returns whether this coordinator has stopped waiting for the worker. */
  public boolean isFailed() {
    return this != RESPONSIVE && this != SUSPECTED;
  }
}
