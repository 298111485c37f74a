package io.keyflow.worker.shuffle;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * The state of everything upstream of a channel. Each one replaces the previous one, so a sender
 * may skip any but the latest.
 *
 * @param isCaughtUp the catch-up marker: the records up to the greatest logged positions precede it
 *     (R2). Never reverts within an epoch
 * @param isReplayed the replay marker: every record and every timer's output that an earlier epoch
 *     can have sent precedes it (R4). It implies the catch-up marker, and never reverts either
 * @param readUpToNanos all input that existed at this time, on this worker's monotonic clock,
 *     precedes the element (Q3). Possibly {@link #UNKNOWN_TIME} or {@link #NO_INPUT}
 * @param dueMillis the cluster time up to which processing-time timers may fire while a task is
 *     behind (T1). It is like {@code readUpToNanos}, but requires a confirmation in this epoch,
 *     covers the timers of earlier stages, and omits what has stalled
 * @param unfilledIndexes has a bit for each index of the sending stage whose entries do not all
 *     precede the element (Q7)
 * @param offsets the records whose results precede the element (Q5). A channel carries them only
 *     while its reader requests them
 * @param awaitsCalls whether results of asynchronous calls for the records before the catch-up
 *     marker are still to follow (R2)
 */
public record Progress(
    Watermark eventTime,
    boolean isCaughtUp,
    boolean isReplayed,
    long readUpToNanos,
    long dueMillis,
    int unfilledIndexes,
    InputOffsets offsets,
    boolean awaitsCalls)
    implements StreamElement {
  /** Some task upstream has not reported in this epoch. */
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /** No split is upstream. */
  public static final long NO_INPUT = Long.MAX_VALUE;

  /** What a receiver assumes at the start of an epoch. */
  public static final Progress INITIAL =
      new Progress(
          new Watermark(Long.MIN_VALUE, false),
          false,
          false,
          UNKNOWN_TIME,
          UNKNOWN_TIME,
          -1,
          InputOffsets.UNKNOWN);

  /**
   * Creates the progress of a task that has no split, delays no timer, and sends both markers
   * together.
   */
  public Progress(Watermark eventTime, boolean isCaughtUp, long readUpToNanos) {
    this(eventTime, isCaughtUp, isCaughtUp, readUpToNanos, NO_INPUT, 0, InputOffsets.NONE);
  }

  /** Creates the progress of a task that follows no asynchronous call. */
  public Progress(
      Watermark eventTime,
      boolean isCaughtUp,
      boolean isReplayed,
      long readUpToNanos,
      long dueMillis,
      int unfilledIndexes,
      InputOffsets offsets) {
    this(
        eventTime,
        isCaughtUp,
        isReplayed,
        readUpToNanos,
        dueMillis,
        unfilledIndexes,
        offsets,
        false);
  }

  /** Returns the age of a known {@link #readUpToNanos}. */
  public static long computeLagMillis(long readUpToNanos, long nowNanos) {
    return readUpToNanos >= nowNanos ? 0 : NANOSECONDS.toMillis(nowNanos - readUpToNanos);
  }

  @Override
  public int getSizeBytes() {
    return MARKER_SIZE_BYTES + offsets.getSizeBytes();
  }

  Progress withOffsets(InputOffsets newOffsets) {
    return new Progress(
        eventTime,
        isCaughtUp,
        isReplayed,
        readUpToNanos,
        dueMillis,
        unfilledIndexes,
        newOffsets,
        awaitsCalls);
  }

  Progress mergeWith(Progress other) {
    return new Progress(
        eventTime.mergeWith(other.eventTime),
        isCaughtUp && other.isCaughtUp,
        isReplayed && other.isReplayed,
        Math.min(readUpToNanos, other.readUpToNanos),
        Math.min(dueMillis, other.dueMillis),
        unfilledIndexes | other.unfilledIndexes,
        offsets.mergeWith(other.offsets),
        awaitsCalls || other.awaitsCalls);
  }

  /** Returns this progress for a clock that is {@code offsetNanos} ahead. */
  Progress shiftClock(long offsetNanos) {
    boolean hasTime = readUpToNanos != UNKNOWN_TIME && readUpToNanos != NO_INPUT;
    return new Progress(
        eventTime.shiftClock(offsetNanos),
        isCaughtUp,
        isReplayed,
        readUpToNanos + (hasTime ? offsetNanos : 0),
        dueMillis,
        unfilledIndexes,
        offsets,
        awaitsCalls);
  }

  /**
   * Returns whether {@link #readUpToNanos} or {@link #dueMillis} differs by at least {@code
   * stepNanos}.
   */
  boolean differsInTimeBy(Progress other, long stepNanos) {
    return Math.abs((double) readUpToNanos - (double) other.readUpToNanos) >= (double) stepNanos
        || Math.abs((double) dueMillis - (double) other.dueMillis) >= stepNanos / 1e6;
  }
}
