package io.keyflow.api.time;

/** The clock of a timer. */
public enum TimeDomain {
  /**
   * The stage's watermark. It advances only if the upstream sources declare an {@link EventTime}.
   */
  EVENT_TIME,
  /**
   * The cluster's wall clock. While the job is behind, a timer fires once the input up to its
   * timestamp has been applied.
   */
  PROCESSING_TIME
}
