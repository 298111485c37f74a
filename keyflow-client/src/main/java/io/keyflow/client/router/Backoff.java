package io.keyflow.client.router;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Retry delays: none at first, then doubling up to a maximum, with jitter. */
final class Backoff {
  private static final long INITIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final long maxDelayNanos;
  private final RandomGenerator random;
  private long nextDelayNanos;

  Backoff(long maxDelayNanos, RandomGenerator random) {
    this.maxDelayNanos = maxDelayNanos;
    this.random = random;
  }

  long takeDelayNanos() {
    long delayNanos = random.nextLong(nextDelayNanos / 2, nextDelayNanos + 1);
    nextDelayNanos = Math.min(maxDelayNanos, Math.max(INITIAL_DELAY_NANOS, 2 * nextDelayNanos));
    return delayNanos;
  }

  void reset() {
    nextDelayNanos = 0;
  }
}
