package io.keyflow.protocol.assignment;

import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.SplitPosition;

/** The wall-clock times up to which a checkpoint reflects a split (Q3). */
public final class SplitTimes {
  private SplitTimes() {}

  /** Returns {@code Long.MAX_VALUE} for a start position. */
  public static long getReadUpToMillis(SplitPosition split) {
    long unreadMillis =
        split.hasUnreadSinceMillis() ? split.getUnreadSinceMillis() : Long.MAX_VALUE;
    return Math.min(
        split.hasReadUpToMillis() ? split.getReadUpToMillis() : unreadMillis,
        getHeldReadUpToMillis(split));
  }

  /**
   * Returns the time before the held records, or {@code Long.MAX_VALUE} if there are none. Release
   * 0.3.0 has recorded only the records' own times.
   */
  public static long getHeldReadUpToMillis(SplitPosition split) {
    if (split.getHeldRecordsCount() > 0 && split.hasHeldReadUpToMillis()) {
      return split.getHeldReadUpToMillis();
    }
    long millis = Long.MAX_VALUE;
    for (HeldRecord record : split.getHeldRecordsList()) {
      millis = Math.min(millis, record.getFirstFailureMillis());
      millis =
          record.getTimestampMillis() > 0 ? Math.min(millis, record.getTimestampMillis()) : millis;
    }
    return millis;
  }
}
