package io.keyflow.coordinator.checkpoint;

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
   * Counts a delay of {@code pending} as a failure, and ignores attempts other than {@code
   * attempt}.
   */
  Optional<WorkerSession> findRepeatedlyFailingWorker(AttemptId attempt, @Nullable Upload pending) {
    boolean isRepeated =
        hasWorkerFailedRepeatedly
            || (pending != null && pending.findSoleFailingWorker().equals(lastFailingWorker));
    return lastFailingWorker.filter(_ -> isRepeated && lastFailureAttempt.equals(attempt));
  }
}
