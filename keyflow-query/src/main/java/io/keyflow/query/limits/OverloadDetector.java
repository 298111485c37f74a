package io.keyflow.query.limits;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Detects that requests have waited too long for an event loop.
 *
 * <p>Every connection that one iteration of the loop reads was readable when the iteration began,
 * so the iteration's age is a lower bound of the current request's queueing delay. An idle loop
 * runs no timer for this.
 *
 * <p>Thread ownership: confined to the event loop.
 */
public final class OverloadDetector {
  private final Executor eventLoop;
  private final long maxQueueDelayNanos;
  private boolean inIteration;
  private long iterationStartNanos;
  private final Runnable endIterationTask = this::endIteration;

  public OverloadDetector(Executor eventLoop, Duration maxQueueDelay) {
    this.eventLoop = eventLoop;
    this.maxQueueDelayNanos = maxQueueDelay.toNanos();
  }

  /** Returns whether a request that starts at {@code nowNanos} must be shed. */
  public boolean isOverloaded(long nowNanos) {
    if (!inIteration) {
      inIteration = true;
      iterationStartNanos = nowNanos;
      eventLoop.execute(endIterationTask);
    }
    return nowNanos - iterationStartNanos > maxQueueDelayNanos;
  }

  private void endIteration() {
    inIteration = false;
  }
}
