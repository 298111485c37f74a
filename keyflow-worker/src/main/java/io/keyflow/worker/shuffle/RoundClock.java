package io.keyflow.worker.shuffle;

/**
 * The time by which rounds start together on all workers. Every message carries its sender's time,
 * and a receiver adopts a later one. So all workers follow the fastest monotonic clock, behind by
 * the shortest transit time, whatever their wall clocks show. Only latency depends on it.
 *
 * <p>Thread ownership: the exchange thread writes, and any thread reads.
 */
final class RoundClock {
  private volatile long offsetNanos;

  /** Returns this clock's time minus the worker's monotonic time. */
  long getOffsetNanos() {
    return offsetNanos;
  }

  void advanceOffset(long minOffsetNanos) {
    if (minOffsetNanos > offsetNanos) {
      offsetNanos = minOffsetNanos;
    }
  }
}
