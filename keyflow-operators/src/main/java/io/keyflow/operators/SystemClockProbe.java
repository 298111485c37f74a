package io.keyflow.operators;

/**
 * Finds out whether the timers of one deferred key follow the system clock, by repeating its calls
 * at a later time. A fallback must wait for such a timer, but not for a fixed deadline (R2).
 *
 * <p>Thread ownership: the keyed task, and the thread of the key's call.
 */
final class SystemClockProbe {
  static final long NO_TIMER = Long.MIN_VALUE;

  /** Longer than a tick of the system clock. */
  private static final long REPEAT_DELAY_NANOS = 2_000_000;

  /** Limits the delays of one key. Its further timers count as being of the same kind. */
  private static final int MAX_REPEAT_COUNT = 100;

  private long undoneTimerMillis = NO_TIMER;
  private long repeatNanos;
  private int repeatCount;
  private boolean followsSystemClock;

  /**
   * Records the end of a call, and returns whether to undo and repeat it.
   *
   * @param timerMillis its timer that may follow the system clock, or {@link #NO_TIMER}
   */
  boolean recordCall(long timerMillis) {
    boolean isRepetition = undoneTimerMillis != NO_TIMER;
    followsSystemClock |=
        isRepetition && timerMillis != NO_TIMER && timerMillis != undoneTimerMillis;
    boolean needsRepeat =
        !isRepetition
            && timerMillis != NO_TIMER
            && !followsSystemClock
            && repeatCount < MAX_REPEAT_COUNT;
    undoneTimerMillis = needsRepeat ? timerMillis : NO_TIMER;
    repeatCount += needsRepeat ? 1 : 0;
    return needsRepeat;
  }

  boolean followsSystemClock() {
    return followsSystemClock;
  }

  /** Must precede each call. Returns false if it is too early to repeat the previous one. */
  boolean startCall(long nowNanos) {
    if (undoneTimerMillis != NO_TIMER && nowNanos < repeatNanos) {
      return false;
    }
    repeatNanos = nowNanos + REPEAT_DELAY_NANOS;
    return true;
  }
}
