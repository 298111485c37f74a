package io.keyflow.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.LongUnaryOperator;

/** A clock that continues the latest {@link #setClusterMillis} with its monotonic time. */
public abstract class SynchronizedClock implements Clock {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private volatile long offsetMillis = UNKNOWN;
  private volatile LongUnaryOperator stoppedNanosFunction = _ -> 0;

  @Override
  public final void setStoppedNanosFunction(LongUnaryOperator function) {
    stoppedNanosFunction = function;
  }

  @Override
  public final long convertToClusterMillis(long elapsedNanos) {
    return Clock.super.convertToClusterMillis(
        elapsedNanos - stoppedNanosFunction.applyAsLong(elapsedNanos));
  }

  @Override
  public final long getClusterMillis() {
    return offsetMillis == UNKNOWN
        ? getWallMillis()
        : offsetMillis + NANOSECONDS.toMillis(getElapsedNanos());
  }

  @Override
  public final void setClusterMillis(long clusterMillis) {
    offsetMillis = clusterMillis - NANOSECONDS.toMillis(getElapsedNanos());
  }
}
