package io.keyflow.worker.control;

import io.keyflow.protocol.control.DrainState;
import java.util.concurrent.CompletableFuture;

/** Decides when a worker that received SIGTERM may exit. Confined to the control thread. */
final class DrainRequest {
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
  private boolean isRequested;

  /**
   * Returns the result: true once the worker owns nothing, or false if its key groups cannot move.
   */
  CompletableFuture<Boolean> getOutcome() {
    return outcome;
  }

  void startDrain() {
    isRequested = true;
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
