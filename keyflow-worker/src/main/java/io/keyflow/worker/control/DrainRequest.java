package io.keyflow.worker.control;

import io.keyflow.protocol.control.DrainState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Decides when a worker that received SIGTERM may exit. Confined to the control thread. */
final class DrainRequest {
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
  private boolean isRequested;
  private long timeoutNanos;
  private long progress;
  private long progressNanos;

  /**
   * Returns the result: true once the worker owns nothing, or false if its key groups cannot move.
   */
  CompletableFuture<Boolean> getOutcome() {
    return outcome;
  }

  void startDrain(Duration timeout, long nowNanos) {
    isRequested = true;
    timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    progressNanos = nowNanos;
  }

  /** Restarts the timeout if {@code newProgress} differs from the leader's previous value. */
  void recordProgress(long newProgress, long nowNanos) {
    if (newProgress != progress) {
      progress = newProgress;
      progressNanos = nowNanos;
    }
  }

  boolean hasTimedOut(long nowNanos) {
    return isRequested && nowNanos - progressNanos >= timeoutNanos;
  }

  boolean isRequested() {
    return isRequested;
  }

  void applyDrainState(DrainState state) {
    if (isRequested
        && (state == DrainState.DRAIN_STATE_COMPLETED || state == DrainState.DRAIN_STATE_BLOCKED)) {
      outcome.complete(state == DrainState.DRAIN_STATE_COMPLETED);
    }
  }
}
