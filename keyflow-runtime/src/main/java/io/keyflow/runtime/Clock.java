package io.keyflow.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/** A node's time source. Thread-safe. */
public interface Clock {
  /**
   * Returns non-negative monotonic nanoseconds since an arbitrary origin. Time that the machine
   * spent suspended counts, and setting the wall clock has no effect, so leases may rely on it.
   */
  long getElapsedNanos();

  /** Returns epoch milliseconds. The value can jump, so no safety decision may depend on it. */
  long getWallMillis();

  /**
   * Returns epoch milliseconds on which the nodes of a cluster agree, even if one's wall clock is
   * wrong. A time that passes from one worker to another uses them (Q3).
   */
  default long getClusterMillis() {
    return getWallMillis();
  }

  /** Sets the present value of {@link #getClusterMillis}. A clock that tests control ignores it. */
  default void setClusterMillis(long clusterMillis) {}

  /** Sets the function that tells for how long this clock has been stopped since a time. */
  default void setStoppedNanosFunction(LongUnaryOperator function) {}

  /**
   * Returns the {@link #getClusterMillis} of a monotonic time. A future time counts as the present.
   */
  default long convertToClusterMillis(long elapsedNanos) {
    long nowNanos = getElapsedNanos();
    return getClusterMillis()
        - TimeUnit.NANOSECONDS.toMillis(nowNanos - Math.min(nowNanos, elapsedNanos));
  }

  /** Returns the calling thread's CPU time. By default a thread counts as always running. */
  default long getThreadCpuNanos() {
    return getElapsedNanos();
  }

  /** Returns the CPU time of all threads of the process. By default it is not measured. */
  default long getProcessCpuNanos() {
    return 0;
  }

  /**
   * Returns the monotonic time of a {@link #getClusterMillis}. A future time counts as the present.
   */
  default long convertToElapsedNanos(long clusterMillis) {
    // The limit keeps the differences between monotonic times within the range of a long.
    long ageMillis =
        Math.clamp(getClusterMillis() - clusterMillis, 0, Duration.ofDays(36_500).toMillis());
    return getElapsedNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
  }
}
