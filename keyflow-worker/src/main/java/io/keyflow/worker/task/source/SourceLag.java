package io.keyflow.worker.task.source;

import io.keyflow.worker.shuffle.Progress;
import org.jspecify.annotations.Nullable;

/**
 * How far one source task is behind its input.
 *
 * @param recordCount the last known number of unread records
 * @param recordCountNanos the monotonic time at which the source confirmed {@code recordCount}, or
 *     {@link Progress#UNKNOWN_TIME}
 * @param readUpToNanos see {@link Progress#readUpToNanos}
 * @param blockingSplit a split that has not reached an offset that a recovery waits for
 */
public record SourceLag(
    long recordCount,
    long recordCountNanos,
    long readUpToNanos,
    @Nullable BlockingSplit blockingSplit) {
  /** The lag of a task without splits. */
  static final SourceLag NONE = new SourceLag(0, Progress.NO_INPUT, Progress.NO_INPUT, null);

  /**
   * A split that has been read up to {@code offset} and must reach {@code targetOffset}.
   *
   * @param mayLackTarget whether its source has reported no end that reaches {@code targetOffset}
   */
  public record BlockingSplit(String name, long offset, long targetOffset, boolean mayLackTarget) {}
}
