package io.keyflow.coordinator.status;

import io.keyflow.runtime.SafeText;
import org.jspecify.annotations.Nullable;

/**
 * The operator that limits the job.
 *
 * @param operator its ID
 * @param worker that of its busiest task; null for a sink
 * @param hotKey set for {@link Cause#HOT_KEY}
 * @param message names the cause, the values and the corrective action
 */
public record Bottleneck(
    String operator,
    Cause cause,
    @Nullable String worker,
    @Nullable String hotKey,
    String message) {
  public Bottleneck {
    message = SafeText.escapeLine(message);
  }

  /** Why the operator's busiest task is saturated. */
  public enum Cause {
    /** Its other tasks are about as busy. */
    BUSY,
    /** One key has much of that task's input. */
    HOT_KEY,
    /** That task has more input than the others. */
    SKEW,
    /** That task takes much longer per record than those of the other workers. */
    SLOW_WORKER,
    /** That task completes almost no records. */
    STALLED
  }
}
