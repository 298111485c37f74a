package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.membership.WorkerSession;
import java.util.Collection;
import java.util.stream.Collectors;

/**
 * Why an attempt starts.
 *
 * @param originNanos the earliest time at which the underlying event can have happened
 * @param detectionNanos when the leader began to react
 */
record AttemptCause(String description, long originNanos, long detectionNanos) {
  private static final int MAX_LISTED_NAME_COUNT = 5;

  AttemptCause(String description, long detectionNanos) {
    this(description, detectionNanos, detectionNanos);
  }

  /** Returns a bounded list of the workers' names. */
  static String formatNames(Collection<WorkerSession> workers) {
    String names =
        workers.stream()
            .limit(MAX_LISTED_NAME_COUNT)
            .map(WorkerSession::getName)
            .collect(Collectors.joining(", "));
    return workers.size() <= MAX_LISTED_NAME_COUNT
        ? names
        : "%s and %d more".formatted(names, workers.size() - MAX_LISTED_NAME_COUNT);
  }
}
