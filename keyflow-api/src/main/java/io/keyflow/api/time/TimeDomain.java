package io.keyflow.api.time;

/** The clock of a timer. */
public enum TimeDomain {
  /**
   * The stage's watermark. It advances only if the upstream sources declare an {@link EventTime}.
   */
  EVENT_TIME,
  /** The worker's wall clock. Timers that became due during an outage fire after recovery. */
  PROCESSING_TIME
}
