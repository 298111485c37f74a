package io.keyflow.runtime.process;

/**
 * Judges whether a tasklet's steps are short and rare enough for a shared thread.
 *
 * <p>Thread ownership: the thread that runs the tasklet.
 */
final class StepLoad {
  static final long SLOW_STEP_NANOS = 50_000_000;
  static final long OVERLOAD_BACKOFF_NANOS = 5_000_000_000L;

  /** A light tasklet runs for at most one part in this many, apart from a burst. */
  private static final int MAX_SHARE_DIVISOR = 8;

  private static final long MAX_BURST_NANOS = 100_000_000;

  private long lastEndNanos;
  private long burstNanos;
  private long overloadedUntilNanos;

  StepLoad(long nowNanos) {
    lastEndNanos = nowNanos;
    overloadedUntilNanos = nowNanos;
  }

  void recordStep(long startNanos, long endNanos) {
    long stepNanos = endNanos - startNanos;
    burstNanos =
        Math.max(0, burstNanos + stepNanos - (endNanos - lastEndNanos) / MAX_SHARE_DIVISOR);
    lastEndNanos = endNanos;
    if (stepNanos >= SLOW_STEP_NANOS || burstNanos >= MAX_BURST_NANOS) {
      burstNanos = 0;
      overloadedUntilNanos = endNanos + OVERLOAD_BACKOFF_NANOS;
    }
  }

  /** Returns the result as of the latest step. */
  boolean isLight() {
    return lastEndNanos - overloadedUntilNanos >= 0;
  }
}
