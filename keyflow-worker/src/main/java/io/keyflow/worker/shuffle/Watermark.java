package io.keyflow.worker.shuffle;

/**
 * How far a set of splits has advanced, in epoch milliseconds.
 *
 * @param isIdle whether all of those splits are idle, so that they hold back no other split
 * @param idleReadUpToNanos the time, on this worker's monotonic clock, up to which the idle ones
 *     among the splits are known to have had no event, or {@link #NO_IDLE_SPLIT}
 * @param timerLimitMillis the time before the first event-time timer of the idle stages upstream,
 *     whose output must not become late, or {@link #NO_TIMER_LIMIT}
 * @param heldLimitMillis the greatest watermark at which the output of no held event upstream is
 *     late, or {@code Long.MAX_VALUE}. Only a fallback advances beyond {@code millis} (R2)
 */
public record Watermark(
    long millis,
    boolean isIdle,
    long idleReadUpToNanos,
    long timerLimitMillis,
    long heldLimitMillis) {
  public static final long NO_TIMER_LIMIT = Long.MAX_VALUE;
  public static final long NO_IDLE_SPLIT = Long.MAX_VALUE;

  /** The watermark of no splits: the identity of {@link #mergeWith}. */
  public static final Watermark NONE = new Watermark(Long.MIN_VALUE, true);

  public Watermark(long millis, boolean isIdle) {
    this(millis, isIdle, NO_IDLE_SPLIT);
  }

  public Watermark(long millis, boolean isIdle, long idleReadUpToNanos) {
    this(millis, isIdle, idleReadUpToNanos, NO_TIMER_LIMIT, Long.MAX_VALUE);
  }

  /** Returns this watermark with a time of at most {@link #timerLimitMillis}. */
  public Watermark applyTimerLimit() {
    return millis <= timerLimitMillis
        ? this
        : new Watermark(
            timerLimitMillis, isIdle, idleReadUpToNanos, timerLimitMillis, heldLimitMillis);
  }

  /**
   * Returns the minimum of the active watermarks or, if both are idle, the maximum. The operation
   * is associative, so the result does not depend on how splits are grouped into tasks and relays.
   */
  public Watermark mergeWith(Watermark other) {
    boolean selectsOther = isIdle == other.isIdle ? (millis < other.millis) == isIdle : isIdle;
    return new Watermark(
        selectsOther ? other.millis : millis,
        isIdle && other.isIdle,
        Math.min(idleReadUpToNanos, other.idleReadUpToNanos),
        Math.min(timerLimitMillis, other.timerLimitMillis),
        Math.min(heldLimitMillis, other.heldLimitMillis));
  }

  /** Returns this watermark for a monotonic clock that is {@code offsetNanos} ahead. */
  Watermark shiftClock(long offsetNanos) {
    return idleReadUpToNanos == NO_IDLE_SPLIT
        ? this
        : new Watermark(
            millis, isIdle, idleReadUpToNanos + offsetNanos, timerLimitMillis, heldLimitMillis);
  }
}
