package io.keyflow.worker.task.keyed;

import io.keyflow.operators.async.AsyncCalls;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.worker.shuffle.Progress;

/**
 * Follows whether one keyed task has the results of the asynchronous calls for the input up to its
 * recovery's catch-up marker, which an earlier attempt can have shown (R2). A handoff continues it.
 *
 * <p>Thread ownership: the task's thread. Any thread may call {@link #isAwaitingResults}.
 */
public final class RepeatedCalls {
  private volatile boolean isAwaitingResults;
  private boolean isInputAwaitingCalls;
  private boolean hasOwnCalls;

  /** Returns whether the task's input can lack such results. */
  public boolean isAwaitingResults() {
    return isAwaitingResults;
  }

  void startEpoch(KeyedTaskPlan plan) {
    isAwaitingResults =
        plan.epoch().isRecovery() || plan.clocks().getSnapshotTimes().getAwaitsCalls();
    isInputAwaitingCalls = false;
    hasOwnCalls = false;
  }

  void applyProgress(Progress progress, AsyncCalls calls) {
    isInputAwaitingCalls = progress.awaitsCalls();
    if (isAwaitingResults && progress.isCaughtUp() && !isInputAwaitingCalls) {
      isAwaitingResults = false;
      hasOwnCalls = true;
      calls.markPendingEvents();
    }
  }

  /** Returns the task's {@link Progress#awaitsCalls}. */
  boolean checkOutput(AsyncCalls calls) {
    hasOwnCalls &= calls.hasMarkedEvents();
    return isInputAwaitingCalls || hasOwnCalls;
  }

  /** Returns a barrier's clocks with what the next epoch needs to continue. */
  StageWatermark recordWait(StageWatermark clocks) {
    if (!isAwaitingResults && !hasOwnCalls) {
      return clocks;
    }
    StageWatermark.Builder recorded = clocks.toBuilder();
    recorded.getSnapshotTimesBuilder().setAwaitsCalls(true);
    return recorded.build();
  }
}
