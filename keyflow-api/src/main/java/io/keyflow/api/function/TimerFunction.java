package io.keyflow.api.function;

import io.keyflow.api.time.TimeDomain;

/** Handles the timers of a keyed stage with output type {@code O}. */
public interface TimerFunction<O> {
  /** Called once for each timer, with the key that registered it. */
  default void onTimer(TimeDomain domain, long timestamp, KeyedContext<O> context) {}

  /**
   * Returns whether event-time timers that register further ones stop by themselves when there are
   * no more events. Otherwise, after the last event time of bounded input, a key's timers may
   * register further ones only 100 times, so that a periodic timer cannot keep the job from
   * finishing. The next timer becomes a rejected record.
   */
  default boolean hasFiniteTimerChains() {
    return false;
  }
}
