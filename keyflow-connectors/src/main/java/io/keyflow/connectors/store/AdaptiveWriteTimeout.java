package io.keyflow.connectors.store;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long a store's write request may make no progress. A short timeout replaces a dead connection
 * quickly, but on an overloaded store it discards every request before its reply and adds the
 * retries to the load. So the timeout doubles when it expires, later requests start from that
 * value, and it shrinks again as replies become faster. Thread-safe.
 */
final class AdaptiveWriteTimeout {
  private static final int MAX_GROWTH_FACTOR = 16;
  private static final int TIMEOUT_PER_STALL = 4;
  private static final int PROBES_PER_TIMEOUT = 10;

  private final long minNanos;
  private final long maxNanos;
  private final AtomicLong currentNanos;
  private volatile boolean hasLatestRequestExpired;

  AdaptiveWriteTimeout(Duration minTimeout) {
    minNanos = minTimeout.toNanos();
    maxNanos = MAX_GROWTH_FACTOR * minNanos;
    currentNanos = new AtomicLong(minNanos);
  }

  long getTimeoutNanos() {
    return currentNanos.get();
  }

  boolean hasLatestRequestExpired() {
    return hasLatestRequestExpired;
  }

  Duration getProbeInterval() {
    return Duration.ofNanos(minNanos / PROBES_PER_TIMEOUT);
  }

  /** Returns a socket timeout that never expires first. */
  Duration getUpperBound() {
    return Duration.ofNanos(2 * maxNanos);
  }

  /** Records a request that succeeded, and made no progress for at most {@code stallNanos}. */
  void recordReply(long stallNanos) {
    hasLatestRequestExpired = false;
    currentNanos.updateAndGet(
        nanos ->
            Math.clamp(
                Math.max(TIMEOUT_PER_STALL * stallNanos, nanos - nanos / 4), minNanos, maxNanos));
  }

  /** Records a request that made no progress for {@code timeoutNanos}. */
  void recordExpiry(long timeoutNanos) {
    hasLatestRequestExpired = true;
    currentNanos.accumulateAndGet(Math.min(2 * timeoutNanos, maxNanos), Math::max);
  }
}
