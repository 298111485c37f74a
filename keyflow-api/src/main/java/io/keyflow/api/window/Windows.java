package io.keyflow.api.window;

import io.keyflow.api.time.LatePolicy;
import java.time.Duration;

/**
 * Event-time windows of length {@code size} that start at each multiple of {@code slide} since the
 * epoch. A window closes when the watermark reaches its last millisecond.
 *
 * @param retention how long, in event time, a closed window stays queryable; zero by default
 * @param latePolicy applies to an event of a closed window, which still counts in its open windows.
 *     The default is {@code REJECT}. {@code PROCESS} updates a retained window and emits it again,
 *     and rejects the event after the retention.
 */
public record Windows(Duration size, Duration slide, Duration retention, LatePolicy latePolicy) {
  private static final int MAX_WINDOWS_PER_EVENT = 10_000;

  /** With a timestamp of up to 2^62, a window's bounds cannot overflow. */
  private static final Duration MAX_SIZE = Duration.ofMillis(1L << 61);

  public Windows {
    if (size.compareTo(MAX_SIZE) > 0) {
      throw new IllegalArgumentException("size is %s, expected at most 2^61 ms".formatted(size));
    }
    if (slide.toMillis() < 1 || slide.compareTo(size) > 0 || retention.isNegative()) {
      throw new IllegalArgumentException(
          "slide (%s) must be between 1 ms and size (%s), and retention (%s) must not be negative"
              .formatted(slide, size, retention));
    }
    if (size.dividedBy(slide) > MAX_WINDOWS_PER_EVENT) {
      throw new IllegalArgumentException(
          "size (%s) and slide (%s) put each event in more than %d windows. Increase slide."
              .formatted(size, slide, MAX_WINDOWS_PER_EVENT));
    }
  }

  public static Windows ofTumbling(Duration size) {
    return ofSliding(size, size);
  }

  public static Windows ofSliding(Duration size, Duration slide) {
    return new Windows(size, slide, Duration.ZERO, LatePolicy.REJECT);
  }

  public Windows withRetention(Duration newRetention) {
    return new Windows(size, slide, newRetention, latePolicy);
  }

  public Windows withLatePolicy(LatePolicy newLatePolicy) {
    return new Windows(size, slide, retention, newLatePolicy);
  }
}
