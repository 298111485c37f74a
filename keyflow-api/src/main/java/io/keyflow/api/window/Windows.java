package io.keyflow.api.window;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import java.time.Duration;

/**
 * Windows of length {@code size} that start at each multiple of {@code slide} since the epoch, or
 * sessions. In event time, a window closes when the watermark reaches its last millisecond.
 *
 * @param retention how long, in the windows' time domain, a closed window stays queryable; zero by
 *     default
 * @param latePolicy applies to an event of a closed window, which still counts in its open windows.
 *     The default is {@code REJECT}. {@code PROCESS} updates a retained window and emits it again,
 *     and rejects the event after the retention.
 * @param isSession if true, {@code size} and {@code slide} are both the gap
 */
public record Windows(
    Duration size,
    Duration slide,
    Duration retention,
    LatePolicy latePolicy,
    TimeDomain timeDomain,
    boolean isSession) {
  private static final int MAX_WINDOWS_PER_EVENT = 10_000;

  /** With a timestamp of up to 2^62, a window's bounds cannot overflow. */
  private static final Duration MAX_SIZE = Duration.ofMillis(1L << 61);

  public Windows {
    requireNonNull(timeDomain, "timeDomain must not be null");
    if (isSession
        && (size.compareTo(Duration.ofMillis(1)) < 0
            || size.compareTo(MAX_SIZE) > 0
            || !slide.equals(size))) {
      throw new IllegalArgumentException("gap is %s, expected 1 ms to 2^61 ms".formatted(size));
    }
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

  /** Creates tumbling or sliding windows in event time. */
  public Windows(Duration size, Duration slide, Duration retention, LatePolicy latePolicy) {
    this(size, slide, retention, latePolicy, TimeDomain.EVENT_TIME, false);
  }

  public static Windows ofTumbling(Duration size) {
    return ofSliding(size, size);
  }

  public static Windows ofSliding(Duration size, Duration slide) {
    return new Windows(size, slide, Duration.ZERO, LatePolicy.REJECT);
  }

  /**
   * Returns sessions: events that are less than {@code gap} apart share a window, which starts at
   * its first event and ends {@code gap} after its last.
   */
  public static Windows ofSession(Duration gap) {
    return new Windows(gap, gap, Duration.ZERO, LatePolicy.REJECT, TimeDomain.EVENT_TIME, true);
  }

  /**
   * Selects the time that assigns events and closes windows; event time by default. In processing
   * time no event is late.
   */
  public Windows withTimeDomain(TimeDomain newTimeDomain) {
    return new Windows(size, slide, retention, latePolicy, newTimeDomain, isSession);
  }

  public Windows withRetention(Duration newRetention) {
    return new Windows(size, slide, newRetention, latePolicy, timeDomain, isSession);
  }

  public Windows withLatePolicy(LatePolicy newLatePolicy) {
    return new Windows(size, slide, retention, newLatePolicy, timeDomain, isSession);
  }
}
