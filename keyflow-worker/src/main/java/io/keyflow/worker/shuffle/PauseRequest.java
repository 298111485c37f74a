package io.keyflow.worker.shuffle;

/**
 * What a task asks of all tasks upstream, on all workers. Each constant includes those before it.
 * Shuffle frames carry the ordinals.
 */
public enum PauseRequest {
  NONE,

  /**
   * The state memory is full or not yet measured, but a recovery may replay its input (R2), and
   * pending events get their calls.
   */
  NEW_INPUT,
  /** The state memory is full. Timers may be what frees it. */
  SOURCES,
  /** The held events are at their limit. */
  TIMERS,
  /** The output quota is exhausted, so held events wait too. */
  RETRIES;

  public boolean includesRequest(PauseRequest other) {
    return compareTo(other) >= 0;
  }

  public PauseRequest mergeWith(PauseRequest other) {
    return includesRequest(other) ? this : other;
  }
}
