package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.WorkerSession;

/**
 * Evidence that a member delays the job.
 *
 * @param description completes a sentence that starts with the worker's name
 */
public record WorkerFault(WorkerSession worker, Kind kind, String description, long sinceNanos) {
  /** The kinds of evidence. */
  public enum Kind {
    HUNG,
    UNREACHABLE,
    STORE_ACCESS,
    SLOW
  }

  /**
   * Returns whether checkpoints cannot complete with this worker, so that it must be evicted
   * instead of drained.
   */
  public boolean blocksCheckpoints() {
    return kind != Kind.SLOW;
  }

  public String getMessage() {
    return worker.getName() + " " + description;
  }
}
