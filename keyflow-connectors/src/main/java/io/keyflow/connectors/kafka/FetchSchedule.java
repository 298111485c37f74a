package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Selects the maximum wait of a fetch, so that the response arrives when the worker passes records
 * on. A configured {@code fetch.max.wait.ms} other than the default takes precedence.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class FetchSchedule {
  static final int DEFAULT_MAX_WAIT_MILLIS = 50;

  /** A broker's timer can end a wait 1 ms early, which must not cause a second fetch. */
  private static final long MIN_WAIT_NANOS = MILLISECONDS.toNanos(2);

  private static final long MAX_WAIT_MILLIS = 250;

  /** A worker that no longer repeats its schedule has changed to an exchange without one. */
  private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(1000);

  private final int maxWaitMillis;
  private long deliveryNanos;
  private long periodNanos;

  FetchSchedule(int maxWaitMillis) {
    this.maxWaitMillis = maxWaitMillis;
  }

  void alignDeliveries(long newDeliveryNanos, long newPeriodNanos) {
    deliveryNanos = newDeliveryNanos;
    periodNanos = newPeriodNanos;
  }

  int computeWaitMillis(long nowNanos) {
    if (periodNanos <= 0
        || maxWaitMillis != DEFAULT_MAX_WAIT_MILLIS
        || nowNanos - deliveryNanos > VALIDITY_NANOS) {
      return maxWaitMillis;
    }
    long waitNanos =
        MIN_WAIT_NANOS + Math.floorMod(deliveryNanos - nowNanos - MIN_WAIT_NANOS, periodNanos);
    return (int) Math.min(Math.ceilDiv(waitNanos, MILLISECONDS.toNanos(1)), MAX_WAIT_MILLIS);
  }
}
