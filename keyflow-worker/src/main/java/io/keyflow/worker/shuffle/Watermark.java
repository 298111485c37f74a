package io.keyflow.worker.shuffle;

/**
 * How far a set of splits has advanced, in epoch milliseconds.
 *
 * @param isIdle whether all of those splits are idle, so that they hold back no other split
 * @param idleReadUpToNanos the time, on this worker's monotonic clock, up to which the idle ones
 *     among the splits are known to have had no event, or {@link #NO_IDLE_SPLIT}
 * @param timerLimitMillis the time before the first event-time timer of the idle stages upstream,
 *     whose output must not become late, or {@link #NO_TIMER_LIMIT}
 * @param firstJumpMillis the least watermark that a split in its first jump would have if that were
 *     trusted, or {@link #NO_FIRST_JUMP}. The other components omit such splits until {@link
 *     #applyFirstJumps}
 * @param eventMillis {@code millis} without the idle advance of sources
 * @param endMillis the greatest event time of the splits if all of them have ended and no earlier
 *     stage has a timer or a held event left, and otherwise {@link #NOT_ENDED}
 */
public record Watermark(
    long millis,
    boolean isIdle,
    long idleReadUpToNanos,
    long timerLimitMillis,
    long firstJumpMillis,
    long eventMillis,
    long endMillis) {
  public static final long NOT_ENDED = Long.MAX_VALUE;
  public static final long NO_FIRST_JUMP = Long.MAX_VALUE;
  public static final long NO_TIMER_LIMIT = Long.MAX_VALUE;
  public static final long NO_IDLE_SPLIT = Long.MAX_VALUE;

  /** The watermark of no splits: the identity of {@link #mergeWith}. */
  public static final Watermark NONE = ofEndedSplit(Long.MIN_VALUE, Long.MIN_VALUE);

  public Watermark(long millis, boolean isIdle) {
    this(millis, isIdle, NO_IDLE_SPLIT);
  }

  public Watermark(long millis, boolean isIdle, long idleReadUpToNanos) {
    this(millis, isIdle, idleReadUpToNanos, NO_TIMER_LIMIT);
  }

  public Watermark(long millis, boolean isIdle, long idleReadUpToNanos, long timerLimitMillis) {
    this(millis, isIdle, idleReadUpToNanos, timerLimitMillis, NO_FIRST_JUMP, millis, NOT_ENDED);
  }

  /** Returns the watermark of an active split whose first jump, to {@code millis}, is pending. */
  public static Watermark ofFirstJump(long millis) {
    return new Watermark(
        Long.MIN_VALUE, true, NO_IDLE_SPLIT, NO_TIMER_LIMIT, millis, Long.MIN_VALUE, NOT_ENDED);
  }

  /**
   * Returns the watermark of a bounded split that has ended. It stays idle without confirmations.
   */
  public static Watermark ofEndedSplit(long millis, long endMillis) {
    return new Watermark(
        millis, true, NO_IDLE_SPLIT, NO_TIMER_LIMIT, NO_FIRST_JUMP, millis, endMillis);
  }

  public boolean hasFirstJump() {
    return firstJumpMillis != NO_FIRST_JUMP;
  }

  /**
   * Follows the first jumps as far as the other splits' events have advanced. Otherwise, a series
   * of new splits would stop event time. Call it once all input of a stage is merged.
   */
  public Watermark applyFirstJumps() {
    if (!hasFirstJump()) {
      return this;
    }
    return new Watermark(
        Math.min(eventMillis, firstJumpMillis), false, idleReadUpToNanos, timerLimitMillis);
  }

  /** Returns this watermark with a time of at most {@link #timerLimitMillis}. */
  public Watermark applyTimerLimit() {
    return limitTime(timerLimitMillis);
  }

  /** Returns this watermark with a time of at most {@code maxMillis}. */
  public Watermark limitTime(long maxMillis) {
    return millis <= maxMillis
        ? this
        : new Watermark(
            maxMillis,
            isIdle,
            idleReadUpToNanos,
            timerLimitMillis,
            firstJumpMillis,
            Math.min(eventMillis, maxMillis),
            endMillis);
  }

  /** Returns this idle watermark, advanced to {@code newMillis} without an event. */
  public Watermark advanceWhileIdle(long newMillis) {
    return new Watermark(
        newMillis,
        isIdle,
        idleReadUpToNanos,
        timerLimitMillis,
        firstJumpMillis,
        eventMillis,
        endMillis);
  }

  /**
   * Returns the minimum of the active watermarks or, if both are idle, the maximum. The operation
   * is associative, so the result does not depend on how splits are grouped into tasks and relays.
   */
  public Watermark mergeWith(Watermark other) {
    return new Watermark(
        mergeTimes(millis, other, other.millis),
        isIdle && other.isIdle,
        Math.min(idleReadUpToNanos, other.idleReadUpToNanos),
        Math.min(timerLimitMillis, other.timerLimitMillis),
        Math.min(firstJumpMillis, other.firstJumpMillis),
        mergeTimes(eventMillis, other, other.eventMillis),
        Math.max(endMillis, other.endMillis));
  }

  private long mergeTimes(long ownMillis, Watermark other, long otherMillis) {
    boolean selectsOther = isIdle == other.isIdle ? (ownMillis < otherMillis) == isIdle : isIdle;
    return selectsOther ? otherMillis : ownMillis;
  }

  /** Returns this watermark for a monotonic clock that is {@code offsetNanos} ahead. */
  Watermark shiftClock(long offsetNanos) {
    return idleReadUpToNanos == NO_IDLE_SPLIT
        ? this
        : new Watermark(
            millis,
            isIdle,
            idleReadUpToNanos + offsetNanos,
            timerLimitMillis,
            firstJumpMillis,
            eventMillis,
            endMillis);
  }
}
