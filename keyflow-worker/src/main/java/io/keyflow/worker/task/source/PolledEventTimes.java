package io.keyflow.worker.task.source;

import java.util.Arrays;

/**
 * The event times of one poll. Polls are decoded in parallel, but a watermark depends on the order
 * of the events, so they wait here until the poll is committed.
 *
 * <p>Thread ownership: that of its {@link SourceRecordHandler}.
 */
final class PolledEventTimes {
  private static final int FIELD_COUNT = 3;

  private long[] fields = new long[FIELD_COUNT * 16];
  private int length;

  void addEvent(int splitIndex, long timestamp, long recordTimestamp) {
    if (length == fields.length) {
      fields = Arrays.copyOf(fields, 2 * length);
    }
    fields[length] = splitIndex;
    fields[length + 1] = timestamp;
    fields[length + 2] = recordTimestamp;
    length += FIELD_COUNT;
  }

  /** Passes the events to the watermarks of {@code splits}, and removes them. */
  void drainTo(SplitState[] splits, long wallMillis) {
    for (int index = 0; index < length; index += FIELD_COUNT) {
      splits[(int) fields[index]].addEvent(fields[index + 1], fields[index + 2], wallMillis);
    }
    length = 0;
  }
}
