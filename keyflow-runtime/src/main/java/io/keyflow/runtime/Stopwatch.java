package io.keyflow.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Sums periods of time, including the one in progress. Its state is one word, so a reader never
 * waits for the writer.
 *
 * <p>Thread ownership: one thread at a time starts and stops it. Any thread may read it.
 */
public final class Stopwatch {
  private static final long RUNNING_BIT = 1;

  /** The total shifted left by one bit. While running, the start time is subtracted from it. */
  private final AtomicLong state = new AtomicLong();

  public boolean isRunning() {
    return (state.getAcquire() & RUNNING_BIT) != 0;
  }

  /** Has no effect if the stopwatch is in that state already. */
  public void setRunning(boolean isRunning, long nowNanos) {
    if (isRunning != isRunning()) {
      long totalNanos = getTotalNanos(nowNanos);
      state.setRelease(isRunning ? (totalNanos - nowNanos) << 1 | RUNNING_BIT : totalNanos << 1);
    }
  }

  public long getTotalNanos(long nowNanos) {
    long value = state.getAcquire();
    return (value >> 1) + ((value & RUNNING_BIT) == 0 ? 0 : nowNanos);
  }
}
