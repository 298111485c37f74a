package io.keyflow.api.time;

import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * The timestamps and watermarks of a source. Each split has a watermark, and a stage's watermark is
 * the minimum over the upstream splits that are not idle. It never decreases.
 *
 * @param timestampExtractor returns an event's time in epoch milliseconds
 * @param maxDisorder how far an event may be behind the greatest timestamp of its split without
 *     being late
 * @param idleTimeout a split that has had no unread record for this long is idle; a split with a
 *     backlog never is
 * @param maxClockSkew an event that is further than this ahead of the wall clock or of its record's
 *     timestamp is processed, but does not advance the watermark beyond them, so that one wrong
 *     clock cannot make other events late
 * @param advancesWhileIdle see {@link #withIdleAdvance}
 */
public record EventTime<T>(
    ToLongFunction<T> timestampExtractor,
    Duration maxDisorder,
    Duration idleTimeout,
    Duration maxClockSkew,
    boolean advancesWhileIdle) {
  /** The watermark of a stage whose bounded input has ended. */
  public static final long FINAL_WATERMARK = Long.MAX_VALUE - 1;

  private static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DEFAULT_MAX_CLOCK_SKEW = Duration.ofSeconds(1);

  public EventTime {
    if (maxDisorder.isNegative() || maxClockSkew.isNegative() || !idleTimeout.isPositive()) {
      throw new IllegalArgumentException(
          "maxDisorder (%s) and maxClockSkew (%s) must not be negative, and idleTimeout (%s) must be positive"
              .formatted(maxDisorder, maxClockSkew, idleTimeout));
    }
  }

  /** Creates settings with which event time advances only with input. */
  public EventTime(
      ToLongFunction<T> timestampExtractor,
      Duration maxDisorder,
      Duration idleTimeout,
      Duration maxClockSkew) {
    this(timestampExtractor, maxDisorder, idleTimeout, maxClockSkew, false);
  }

  /** Returns settings with an idle timeout of 10 seconds and a clock skew limit of one second. */
  public static <T> EventTime<T> of(ToLongFunction<T> timestampExtractor, Duration maxDisorder) {
    return new EventTime<>(
        timestampExtractor, maxDisorder, DEFAULT_IDLE_TIMEOUT, DEFAULT_MAX_CLOCK_SKEW);
  }

  public EventTime<T> withIdleTimeout(Duration timeout) {
    return new EventTime<>(
        timestampExtractor, maxDisorder, timeout, maxClockSkew, advancesWhileIdle);
  }

  public EventTime<T> withMaxClockSkew(Duration skew) {
    return new EventTime<>(timestampExtractor, maxDisorder, idleTimeout, skew, advancesWhileIdle);
  }

  /**
   * Lets the watermark follow the wall clock, less {@code maxDisorder}, while all input of a stage
   * is confirmed idle. Timers then fire without further input, and older events that arrive after
   * such a pause are late. So use it only if events are sent within {@code maxDisorder} of their
   * time.
   */
  public EventTime<T> withIdleAdvance() {
    return new EventTime<>(timestampExtractor, maxDisorder, idleTimeout, maxClockSkew, true);
  }

  /**
   * Returns a split's watermark after an event with {@code timestamp}, given its previous {@code
   * watermark}, if every jump in event time is trusted, as in a test harness.
   */
  public long advanceWatermark(long watermark, long timestamp, long wallClockMillis) {
    long latestMillis = wallClockMillis + maxClockSkew.toMillis();
    long trusted = timestamp > latestMillis ? wallClockMillis : timestamp;
    long candidate = trusted - maxDisorder.toMillis() - 1;
    boolean hasUnderflowed = candidate > trusted;
    boolean isFarAhead = timestamp > latestMillis + maxDisorder.toMillis();
    return hasUnderflowed || isFarAhead ? watermark : Math.max(watermark, candidate);
  }
}
