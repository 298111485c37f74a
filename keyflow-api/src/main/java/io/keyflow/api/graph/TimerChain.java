package io.keyflow.api.graph;

import io.keyflow.api.function.TimerFunction;
import io.keyflow.api.time.TimeDomain;

/**
 * A stage's function whose timer registers the key's next timer. A rejected timer would end that
 * chain, so the engine replaces it with a <em>marker</em>: a timer of the same domain that is due
 * at once. The function then skips the output of the rejected timer, and continues. A rejected
 * marker is not replaced.
 */
public interface TimerChain {
  /** Markers are below this timestamp, and the function's own timers are not. */
  long MIN_TIMESTAMP = Long.MIN_VALUE + (1L << 48);

  /**
   * Returns the greatest timestamp of the markers and the steps of {@code function}. Those are due
   * without a watermark. A step continues the work of an event.
   */
  static long getMaxStepTimestamp(TimerFunction<?> function) {
    return function instanceof TimerChain ? MIN_TIMESTAMP + (1L << 48) : Long.MIN_VALUE;
  }

  /** Returns whether a timer of {@code function} is a marker or a step. */
  static boolean isStep(TimerFunction<?> function, TimeDomain domain, long timestamp) {
    return domain == TimeDomain.EVENT_TIME
        && function instanceof TimerChain
        && timestamp <= getMaxStepTimestamp(function);
  }

  static boolean isMarker(long timestamp) {
    return timestamp < MIN_TIMESTAMP;
  }

  /** Returns whether the timer that fires at {@code timestamp} is {@code timer} or its marker. */
  static boolean isTimerOrMarker(long timestamp, long timer) {
    return timestamp == timer || timestamp == toMarker(timer);
  }

  /** Returns the marker of a timer, which keeps the low 48 bits of its timestamp. */
  static long toMarker(long timestamp) {
    return Long.MIN_VALUE + (timestamp & ((1L << 48) - 1));
  }
}
