package io.keyflow.api.builtin;

import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.time.TimeDomain;

/** Arithmetic on epoch milliseconds, and the replacement of a key's one timer. */
public final class Timestamps {
  /** The longest window, gap or join bound. */
  public static final long MAX_SPAN_MILLIS = 1L << 61;

  /** A timestamp within this bound cannot overflow when a span is added or subtracted. */
  static final long MAX_MAGNITUDE = 1L << 62;

  /** No timer fires at this time. */
  static final long NEVER = Long.MAX_VALUE;

  private Timestamps() {}

  /** Rejects the current event and returns false if its timestamp exceeds the bound. */
  static boolean checkRange(KeyedContext<?> context) {
    long timestamp = context.getTimestamp();
    if (timestamp > MAX_MAGNITUDE || timestamp < -MAX_MAGNITUDE) {
      context.rejectEvent(
          "Timestamp " + timestamp + " is outside the range of windows and joins, -2^62..2^62");
      return false;
    }
    return true;
  }

  /** Returns {@link #NEVER} if the sum overflows. {@code durationMillis} is not negative. */
  static long addSaturated(long timestamp, long durationMillis) {
    return timestamp > NEVER - durationMillis ? NEVER : timestamp + durationMillis;
  }

  /** Returns {@code Long.MIN_VALUE} if the difference overflows. */
  static long subtractSaturated(long timestamp, long durationMillis) {
    return timestamp < Long.MIN_VALUE + durationMillis
        ? Long.MIN_VALUE
        : timestamp - durationMillis;
  }

  static void registerTimer(KeyedContext<?> context, TimeDomain domain, long timestamp) {
    if (timestamp != NEVER) {
      context.registerTimer(domain, timestamp);
    }
  }

  /**
   * Makes the key's timer fire no later than {@code deadline}, and returns its timestamp. For the
   * call of an event.
   *
   * @param timer the present timestamp, or {@link #NEVER}
   */
  static long limitTimer(KeyedContext<?> context, TimeDomain domain, long timer, long deadline) {
    if (deadline < timer) {
      if (timer != NEVER) {
        context.deleteTimer(domain, timer);
      }
      context.registerTimer(domain, deadline);
      return deadline;
    }
    if (domain == TimeDomain.EVENT_TIME && timer <= context.getWatermark()) {
      // Due timers precede an event, so this one has been rejected together with its marker.
      registerTimer(context, domain, timer);
    }
    return timer;
  }
}
