package io.keyflow.api.builtin;

import io.keyflow.api.window.Windows;

/** The bounds of tumbling or sliding windows, and of their panes. */
record WindowGrid(long sizeMillis, long slideMillis) {
  static WindowGrid of(Windows windows) {
    return new WindowGrid(windows.size().toMillis(), windows.slide().toMillis());
  }

  boolean isSliding() {
    return slideMillis < sizeMillis;
  }

  /** Returns the start of the last window that contains {@code timestamp}. */
  long getLastStart(long timestamp) {
    return timestamp - Math.floorMod(timestamp, slideMillis);
  }

  /** Returns the start of the first window that contains {@code timestamp}. */
  long getFirstStart(long timestamp) {
    return getLastStart(timestamp - sizeMillis) + slideMillis;
  }

  /**
   * Like {@link #getFirstStart}, without the windows that {@code watermark} has closed. The result
   * is after {@link #getLastStart} if it has closed all of them.
   */
  long getFirstOpenStart(long timestamp, long watermark) {
    return getFirstStart(Math.clamp(watermark, timestamp - 1, timestamp + sizeMillis - 1) + 1);
  }

  /**
   * Returns the start of the pane of {@code timestamp}. A pane ends wherever a window starts or
   * ends, so a slide has one pane, or two if it does not divide the size.
   */
  long getPaneStart(long timestamp) {
    long lastStart = getLastStart(timestamp);
    long endOffset = sizeMillis % slideMillis;
    return timestamp - lastStart >= endOffset ? lastStart + endOffset : lastStart;
  }

  /** Returns the number of panes in a window. */
  int countPanes() {
    int slideCount = (int) (sizeMillis / slideMillis);
    return sizeMillis % slideMillis == 0 ? slideCount : 2 * slideCount + 1;
  }

  /** Returns the part of a state's name that identifies these windows. */
  String describeBounds() {
    return "size-" + sizeMillis + "-slide-" + slideMillis;
  }
}
