package io.keyflow.coordinator.checkpoint;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.protocol.id.AttemptId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Detects a worker that alone fails consecutive checkpoints. Confined to the control thread. */
final class FailingWorkerTracker {
  private Optional<WorkerSession> lastFailingWorker = Optional.empty();
  private boolean hasWorkerFailedRepeatedly;
  private AttemptId lastFailureAttempt = AttemptId.NONE;

  void recordCompletion() {
    lastFailingWorker = Optional.empty();
  }

  void recordFailure(Upload upload) {
    Optional<WorkerSession> failingWorker = upload.findSoleFailingWorker();
    hasWorkerFailedRepeatedly = lastFailingWorker.equals(failingWorker);
    lastFailingWorker = failingWorker;
    lastFailureAttempt = upload.getAttempt();
  }

  /**
   * Returns the only worker that failed the last upload of the present attempt, if it also failed
   * the one before or delays {@code pending} without progress.
   */
  Optional<WorkerSession> findRepeatedlyFailingWorker(
      LeaderContext context, @Nullable Upload pending) {
    if (lastFailingWorker.isEmpty() || !lastFailureAttempt.equals(context.getAttemptNumber())) {
      return Optional.empty();
    }
    boolean isRepeated =
        hasWorkerFailedRepeatedly
            || (pending != null && pending.findSoleFailingWorker().equals(lastFailingWorker));
    long sinceNanos = context.getNowNanos() - UploadReporter.STALL_THRESHOLD.toNanos();
    return lastFailingWorker.filter(
        worker ->
            isRepeated && (pending == null || !pending.isProgressingSince(worker, sinceNanos)));
  }
}
