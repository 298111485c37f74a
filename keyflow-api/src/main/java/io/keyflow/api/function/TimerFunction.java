package io.keyflow.api.function;

import io.keyflow.api.time.TimeDomain;

/** Handles the timers of a keyed stage with output type {@code O}. */
public interface TimerFunction<O> {
  /** Called once for each timer, with the key that registered it. */
  default void onTimer(TimeDomain domain, long timestamp, KeyedContext<O> context) {}
}
