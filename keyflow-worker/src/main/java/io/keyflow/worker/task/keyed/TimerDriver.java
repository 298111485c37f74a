package io.keyflow.worker.task.keyed;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.runtime.Clock;

/**
 * Divides a keyed task's time between due timers and input. Timers come first, but cannot keep
 * events and barriers waiting: those may be what ends an overload.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class TimerDriver {
  private static final long STEP_NANOS = 5_000_000;
  private static final int MAX_TIMERS_PER_CALL = 512;

  /** After timers have been due for this long, the input gets its share. */
  private static final long TIMER_PHASE_NANOS = 150_000_000;

  private static final int TIMER_TIME_PER_INPUT_TIME = 3;
  private static final long NO_PHASE = Long.MAX_VALUE;

  private final KeyedOperator operator;
  private final ColdKeyLoader loader;
  private final Clock clock;
  private long timerPhaseStartNanos = NO_PHASE;
  private long inputPhaseEndNanos = Long.MIN_VALUE;
  private boolean isAwaitingKey;

  TimerDriver(KeyedOperator operator, ColdKeyLoader loader, Clock clock) {
    this.loader = loader;
    this.operator = operator;
    this.clock = clock;
  }

  /** Returns whether the last step has stopped at a timer whose key is being loaded. */
  boolean isAwaitingKey() {
    return isAwaitingKey;
  }

  /**
   * Fires due timers for one step, unless the input has priority. Returns false if more timers must
   * follow. While a timer's key is loaded, the input continues.
   */
  boolean fireDueTimers(boolean hasInput) {
    isAwaitingKey = false;
    long stopCount = loader.getStopCount();
    long startNanos = clock.getElapsedNanos();
    if (hasInput && startNanos < inputPhaseEndNanos) {
      return true;
    }
    long nowNanos = startNanos;
    for (int count = 1;
        count <= MAX_TIMERS_PER_CALL && nowNanos - startNanos < STEP_NANOS;
        count *= 2) {
      if (operator.fireTimers(count)) {
        timerPhaseStartNanos = NO_PHASE;
        return true;
      }
      if (loader.getStopCount() != stopCount) {
        isAwaitingKey = true;
        loader.requestTimerKeys();
        return true;
      }
      nowNanos = clock.getElapsedNanos();
    }
    timerPhaseStartNanos = Math.min(timerPhaseStartNanos, startNanos);
    long phaseNanos = nowNanos - timerPhaseStartNanos;
    if (phaseNanos < TIMER_PHASE_NANOS) {
      return false;
    }
    timerPhaseStartNanos = NO_PHASE;
    inputPhaseEndNanos = nowNanos + phaseNanos / TIMER_TIME_PER_INPUT_TIME;
    return hasInput;
  }
}
