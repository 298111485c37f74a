package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.worker.shuffle.Progress;
import java.time.Duration;

/**
 * Keeps a task's processing-time timers behind its input, from the start of an epoch or a lag of
 * over a second until the task has caught up (T1). An event that was in the input before a timer's
 * timestamp thus precedes that timer, however long the job was interrupted.
 *
 * <p>Thread ownership: the keyed task's thread. Times in milliseconds are cluster times.
 */
final class TimerGate {
  /** A task with at most this lag has caught up, once it has applied the input of that moment. */
  private static final long MAX_CAUGHT_UP_LAG_MILLIS = 500;

  private static final long MAX_OPEN_LAG_MILLIS = 1000;
  private static final long NOT_BLOCKED = Long.MAX_VALUE;

  private final long maxDelayNanos;
  private long inputMillis = Progress.UNKNOWN_TIME;
  private long openingMillis = Long.MAX_VALUE;
  private boolean isOpen;

  /** Whether an asynchronous call for the input of a catch-up was pending in the previous step. */
  private boolean hadCatchUpCalls;

  private long outputMillis = Progress.UNKNOWN_TIME;
  private long blockedSinceNanos = NOT_BLOCKED;

  TimerGate(Duration maxDelay) {
    maxDelayNanos = NANOSECONDS.convert(maxDelay);
  }

  /** Records a {@link Progress#dueMillis} of the task's input. */
  void advanceInput(long newInputMillis, long nowMillis) {
    inputMillis = newInputMillis;
    if (inputMillis >= nowMillis - MAX_CAUGHT_UP_LAG_MILLIS) {
      openingMillis = Math.min(openingMillis, nowMillis);
    }
    isOpen |= inputMillis >= openingMillis;
  }

  /** Returns the time up to which timers are due. */
  long advanceDueMillis(long nowMillis) {
    if (inputMillis < nowMillis - MAX_OPEN_LAG_MILLIS) {
      isOpen = false;
      openingMillis = Long.MAX_VALUE;
    }
    return isOpen ? nowMillis : Math.min(inputMillis, nowMillis);
  }

  /**
   * Returns the {@link Progress#dueMillis} for later stages, which precedes the output of this
   * task's remaining timers.
   *
   * @param isBlocked whether the task has calls that it cannot make now, such as held events. If
   *     that begins while it catches up, later stages wait for at most the maximum delay
   * @param callLimitMillis the time up to which no input awaits an asynchronous call
   */
  long computeOutputMillis(
      long nextTimerMillis, boolean isBlocked, long callLimitMillis, long nowNanos) {
    if (!isBlocked) {
      blockedSinceNanos = NOT_BLOCKED;
      outputMillis =
          nextTimerMillis > inputMillis || nextTimerMillis == Long.MAX_VALUE
              ? inputMillis
              : Math.max(nextTimerMillis, Long.MIN_VALUE + 1) - 1;
    } else if (isOpen && !hadCatchUpCalls && blockedSinceNanos == NOT_BLOCKED) {
      outputMillis = inputMillis;
    } else {
      blockedSinceNanos = Math.min(blockedSinceNanos, nowNanos);
      outputMillis = nowNanos - blockedSinceNanos >= maxDelayNanos ? inputMillis : outputMillis;
    }
    hadCatchUpCalls = callLimitMillis < openingMillis;
    outputMillis = Math.min(outputMillis, callLimitMillis);
    return outputMillis;
  }
}
