package io.keyflow.runtime;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long a node's control thread has made no progress (S1). A pause of the whole process
 * does not count.
 *
 * <p>Thread ownership: the control thread records progress, and one other thread measures.
 */
public final class StallWatchdog {
  /** The cluster has replaced the node long before. A restart makes it useful again. */
  private static final Duration FATAL_STALL = Duration.ofSeconds(60);

  private final Clock clock;
  private final long maxIncrementNanos;
  private final AtomicBoolean hasProgressed = new AtomicBoolean(true);
  private volatile @Nullable Thread controlThread;
  private long lastMeasurementNanos;
  private long stallNanos;

  /** {@code measurementInterval} is the longest planned time between two measurements. */
  public StallWatchdog(Clock clock, Duration measurementInterval) {
    this.clock = clock;
    this.maxIncrementNanos = 2 * measurementInterval.toNanos();
  }

  public void recordProgress() {
    controlThread = Thread.currentThread();
    hasProgressed.set(true);
  }

  /**
   * Returns the duration of the present stall.
   *
   * @throws IllegalStateException with the control thread's stack, once the stall is fatal
   */
  public Duration measureStall() {
    long nowNanos = clock.getElapsedNanos();
    stallNanos =
        hasProgressed.getAndSet(false)
            ? 0
            : stallNanos + Math.min(nowNanos - lastMeasurementNanos, maxIncrementNanos);
    lastMeasurementNanos = nowNanos;
    Thread stalled = controlThread;
    if (stalled != null && stallNanos > FATAL_STALL.toNanos()) {
      var failure =
          new IllegalStateException(
              "The control thread has been stuck for %d s".formatted(FATAL_STALL.toSeconds()));
      failure.setStackTrace(stalled.getStackTrace());
      throw failure;
    }
    return Duration.ofNanos(stallNanos);
  }
}
