package io.keyflow.worker.task;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.jspecify.annotations.Nullable;

/**
 * One worker's reading of the job time, on which TTL runs (K6), in one ownership epoch. It runs at
 * the rate of the monotonic clock, so no record and no wall clock can move it, and it stands still
 * while the job is stopped.
 *
 * <p>Invariant: the job time is the least reading of all workers, which barriers carry. Every epoch
 * continues from that of a barrier. So it never runs faster than real time, and no write is stamped
 * before it, however late a worker starts its clock.
 *
 * <p>Thread-safe.
 */
public final class JobClock {
  /** The reading of a clock that has not started. */
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  private record Start(long jobMillis, long elapsedNanos) {}

  private volatile @Nullable Start start;

  /** Makes the clock read {@code jobMillis} at {@code nowNanos}, unless it has started. */
  public synchronized void startOnce(long jobMillis, long nowNanos) {
    if (start == null && jobMillis != UNKNOWN_TIME) {
      start = new Start(jobMillis, nowNanos);
    }
  }

  /** Returns the job time at monotonic time {@code elapsedNanos}, or {@link #UNKNOWN_TIME}. */
  public long convertToJobMillis(long elapsedNanos) {
    Start origin = start;
    return origin == null
        ? UNKNOWN_TIME
        : origin.jobMillis() + NANOSECONDS.toMillis(elapsedNanos - origin.elapsedNanos());
  }
}
