package io.keyflow.api.builtin;

import io.keyflow.api.window.Windows;

/**
 * Decides by their timestamps which events of two inputs match. A <em>horizon</em> is the watermark
 * less the allowed lateness.
 */
public abstract sealed class JoinCondition {
  /** Receives each occurrence of a pair. */
  interface PairVisitor {
    /**
     * Handles one occurrence.
     *
     * @param windowSizeMillis of the window that ends after {@code outputTimestamp}; zero for none
     */
    void visitPair(long outputTimestamp, long windowSizeMillis);
  }

  private JoinCondition() {}

  /** Matches if {@code left + lowerMillis <= right <= left + upperMillis}. */
  public static JoinCondition ofInterval(long lowerMillis, long upperMillis) {
    return new Interval(lowerMillis, upperMillis);
  }

  /** Matches once for each tumbling or sliding window that contains both events. */
  public static JoinCondition ofWindows(Windows windows) {
    return new SharedWindow(WindowGrid.of(windows));
  }

  /** Returns the part of a state's name that identifies this condition. */
  abstract String describeBounds();

  /** Returns how often one pair can occur. */
  abstract int getMaxOccurrenceCount();

  /** Returns whether an event can lack any of its pairs. */
  abstract boolean isLate(long timestamp, long horizon);

  /** Returns whether a late event is excluded from all of its pairs. */
  abstract boolean isExcluded(long timestamp, long horizon);

  abstract long getMinPartnerTime(boolean isLeft, long timestamp, long horizon);

  /**
   * The result never decreases with {@code timestamp}. Once the horizon has reached it, no arriving
   * event matches this one.
   */
  abstract long getMaxPartnerTime(boolean isLeft, long timestamp);

  /** Visits the occurrences of a pair, whose second event has arrived at {@code horizon}. */
  abstract void visitOccurrences(
      long earlierTime, long laterTime, long horizon, PairVisitor visitor);

  private static final class Interval extends JoinCondition {
    private final long lowerMillis;
    private final long upperMillis;

    Interval(long lowerMillis, long upperMillis) {
      this.lowerMillis = lowerMillis;
      this.upperMillis = upperMillis;
    }

    @Override
    String describeBounds() {
      return "from-" + lowerMillis + "-to-" + upperMillis;
    }

    @Override
    int getMaxOccurrenceCount() {
      return 1;
    }

    @Override
    boolean isLate(long timestamp, long horizon) {
      return timestamp <= horizon;
    }

    @Override
    boolean isExcluded(long timestamp, long horizon) {
      return true;
    }

    @Override
    long getMinPartnerTime(boolean isLeft, long timestamp, long horizon) {
      return isLeft ? timestamp + lowerMillis : timestamp - upperMillis;
    }

    @Override
    long getMaxPartnerTime(boolean isLeft, long timestamp) {
      return isLeft ? timestamp + upperMillis : timestamp - lowerMillis;
    }

    @Override
    void visitOccurrences(long earlierTime, long laterTime, long horizon, PairVisitor visitor) {
      visitor.visitPair(laterTime, 0);
    }
  }

  private static final class SharedWindow extends JoinCondition {
    private final WindowGrid grid;

    SharedWindow(WindowGrid grid) {
      this.grid = grid;
    }

    @Override
    String describeBounds() {
      return grid.describeBounds();
    }

    @Override
    int getMaxOccurrenceCount() {
      return (int) Math.ceilDiv(grid.sizeMillis(), grid.slideMillis());
    }

    @Override
    boolean isLate(long timestamp, long horizon) {
      return timestamp <= horizon
          && grid.getFirstStart(timestamp) + grid.sizeMillis() - 1 <= horizon;
    }

    @Override
    boolean isExcluded(long timestamp, long horizon) {
      return getMaxPartnerTime(true, timestamp) <= horizon;
    }

    @Override
    long getMinPartnerTime(boolean isLeft, long timestamp, long horizon) {
      return grid.getFirstOpenStart(timestamp, horizon);
    }

    @Override
    long getMaxPartnerTime(boolean isLeft, long timestamp) {
      return grid.getLastStart(timestamp) + grid.sizeMillis() - 1;
    }

    @Override
    void visitOccurrences(long earlierTime, long laterTime, long horizon, PairVisitor visitor) {
      long start = grid.getFirstOpenStart(laterTime, horizon);
      for (; start <= earlierTime; start += grid.slideMillis()) {
        visitor.visitPair(start + grid.sizeMillis() - 1, grid.sizeMillis());
      }
    }
  }
}
