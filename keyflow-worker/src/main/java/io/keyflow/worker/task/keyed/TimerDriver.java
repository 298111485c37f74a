package io.keyflow.worker.task.keyed;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.runtime.Clock;
import org.jspecify.annotations.Nullable;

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

  /** A barrier's source time, with the times up to which timers were due at its arrival. */
  private record DeferredSourceTime(long sourceTimeMillis, long watermarkMillis, long wallMillis) {}

  private final KeyedOperator operator;
  private final Clock clock;
  private long timerPhaseStartNanos = NO_PHASE;
  private long inputPhaseEndNanos = Long.MIN_VALUE;
  private @Nullable DeferredSourceTime deferred;

  TimerDriver(KeyedOperator operator, Clock clock) {
    this.operator = operator;
    this.clock = clock;
  }

  /**
   * Fires due timers for one step, unless the input has priority. Returns false if more timers must
   * follow.
   */
  boolean fireDueTimers(boolean hasInput) {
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

  /**
   * Returns the source time to apply at a barrier, or {@code Long.MIN_VALUE}. No key may expire
   * before a timer that was due earlier, and that could read or write it.
   */
  long admitSourceTime(long sourceTimeMillis, long watermarkMillis, long wallMillis) {
    DeferredSourceTime previous = deferred;
    var latest = new DeferredSourceTime(sourceTimeMillis, watermarkMillis, wallMillis);
    if (haveTimersFired(latest)) {
      deferred = null;
      return sourceTimeMillis;
    }
    if (previous != null && !haveTimersFired(previous)) {
      return Long.MIN_VALUE;
    }
    deferred = latest;
    return previous == null ? Long.MIN_VALUE : previous.sourceTimeMillis();
  }

  private boolean haveTimersFired(DeferredSourceTime time) {
    return operator.getNextEventTimerMillis() > time.watermarkMillis()
        && operator.getNextProcessingTimerMillis() > time.wallMillis();
  }
}
