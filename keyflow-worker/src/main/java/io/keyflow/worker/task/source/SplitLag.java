package io.keyflow.worker.task.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.protocol.manifest.UnreadEnd;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Bounds the time up to which one split has been read (Q3), from the ends that its reader observes.
 * Producers' timestamps count only for a split without any other evidence.
 *
 * <p>Thread ownership: the source task's thread. All times are on the monotonic clock.
 */
public final class SplitLag {
  /**
   * How long a split that was read to its end is assumed to stay empty. A reader's request waits
   * this long for a record, so this is also the resolution of {@code lag_ms}.
   */
  public static final long END_VALIDITY_NANOS = 500_000_000;

  /** Spaces the samples by their age, so that their count grows with the lag's logarithm. */
  private static final int AGE_PER_SAMPLE_INTERVAL = 32;

  /** A position has only some of the ends of a backlog, because the log stores every position. */
  private static final int MAX_STORED_END_COUNT = 8;

  private record End(long offset, long observedNanos) {}

  private final Deque<End> unreachedEnds = new ArrayDeque<>();

  /** Observed by earlier readers. They advance the bound, but do not confirm it. */
  private final Deque<End> restoredEnds = new ArrayDeque<>();

  private final long startNanos;
  private final long initialNanos;
  private final boolean isInitialTimeKnown;
  private long readUpToNanos;
  private boolean isConfirmed;

  /**
   * Creates the lag of a split whose reading starts at {@code startNanos}.
   *
   * @param initialNanos the bound until the reader has confirmed a later one
   * @param isInitialTimeKnown false if older records may precede {@code initialNanos}
   */
  SplitLag(long startNanos, long initialNanos, boolean isInitialTimeKnown) {
    this.startNanos = startNanos;
    this.initialNanos = initialNanos;
    this.isInitialTimeKnown = isInitialTimeKnown;
    this.readUpToNanos = initialNanos;
  }

  /** Returns a time at which the split had no record beyond those that have been read. */
  long getReadUpToNanos() {
    return readUpToNanos;
  }

  /** Returns whether the task has passed an end of the split that was observed after the start. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns false while the bound rests on {@link #setRecordTime} alone. */
  boolean isKnown() {
    return isConfirmed || isInitialTimeKnown;
  }

  /** Estimates the bound from the timestamp of the latest record. Requires that it is not known. */
  void setRecordTime(long recordNanos) {
    readUpToNanos = Math.min(initialNanos, recordNanos);
  }

  /**
   * Records the reader's state after a poll.
   *
   * @param nextOffset the offset of the first record that is not in the task's output
   * @param endOffset see {@link SourceReader#getKnownEndOffset}
   * @param observedNanos when the source confirmed {@code isAtEnd} and {@code endOffset}
   */
  void addSample(
      long nextOffset, boolean isAtEnd, long endOffset, long observedNanos, long nowNanos) {
    if (observedNanos >= startNanos) {
      if (isAtEnd) {
        unreachedEnds.clear();
        restoredEnds.clear();
        confirmTime(Math.min(nowNanos, observedNanos + END_VALIDITY_NANOS));
      } else if (endOffset >= 0 && isSampleDue(observedNanos)) {
        unreachedEnds.addLast(new End(endOffset, observedNanos));
      }
    }
    while (!unreachedEnds.isEmpty() && unreachedEnds.getFirst().offset() <= nextOffset) {
      confirmTime(unreachedEnds.removeFirst().observedNanos());
    }
    while (!restoredEnds.isEmpty() && restoredEnds.getFirst().offset() <= nextOffset) {
      readUpToNanos = Math.max(readUpToNanos, restoredEnds.removeFirst().observedNanos());
    }
  }

  /**
   * Advances the bound to one that an earlier attempt had at this offset, without a confirmation.
   */
  void advanceTo(long timeNanos) {
    readUpToNanos = Math.max(readUpToNanos, timeNanos);
  }

  /** Continues with the ends of a position, none of which counts as later than {@code maxNanos}. */
  void restoreEnds(List<UnreadEnd> ends, long positionNanos, long maxNanos) {
    for (UnreadEnd end : ends) {
      restoredEnds.addLast(
          new End(
              end.getOffset(),
              Math.min(maxNanos, positionNanos + MILLISECONDS.toNanos(end.getDelayMillis()))));
    }
  }

  /**
   * Returns evenly spaced ends that have not been reached, relative to {@link #getReadUpToNanos}.
   */
  List<UnreadEnd> listUnreadEnds(long nowNanos) {
    List<UnreadEnd> selected = new ArrayList<>();
    long intervalNanos =
        Math.max(END_VALIDITY_NANOS, (nowNanos - readUpToNanos) / MAX_STORED_END_COUNT);
    long minNanos = readUpToNanos + END_VALIDITY_NANOS;
    for (Deque<End> ends : List.of(restoredEnds, unreachedEnds)) {
      for (End end : ends) {
        if (end.observedNanos() >= minNanos) {
          minNanos = end.observedNanos() + intervalNanos;
          selected.add(
              UnreadEnd.newBuilder()
                  .setOffset(end.offset())
                  .setDelayMillis(NANOSECONDS.toMillis(end.observedNanos() - readUpToNanos))
                  .build());
        }
      }
    }
    return selected;
  }

  private boolean isSampleDue(long observedNanos) {
    return unreachedEnds.isEmpty()
        || observedNanos - unreachedEnds.getLast().observedNanos()
            > (observedNanos - unreachedEnds.getFirst().observedNanos()) / AGE_PER_SAMPLE_INTERVAL;
  }

  private void confirmTime(long timeNanos) {
    isConfirmed = true;
    readUpToNanos = Math.max(readUpToNanos, timeNanos);
  }
}
