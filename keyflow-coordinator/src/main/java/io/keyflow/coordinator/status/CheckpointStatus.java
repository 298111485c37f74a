package io.keyflow.coordinator.status;

import org.jspecify.annotations.Nullable;

/**
 * One checkpoint of the recent history.
 *
 * @param sizeBytes written for this checkpoint, with its snapshot
 * @param snapshot whether a snapshot at this checkpoint has completed. Otherwise it is only an
 *     entry of the checkpoint log
 * @param manifestName set if the checkpoint completed
 * @param slowestWorker the last worker to acknowledge; null if an earlier leader took the
 *     checkpoint
 * @param failure why the checkpoint was aborted
 */
public record CheckpointStatus(
    long id,
    long attempt,
    Outcome status,
    long triggerTimeMs,
    long durationMs,
    long sizeBytes,
    long stateBytes,
    boolean snapshot,
    @Nullable String manifestName,
    @Nullable SlowestWorker slowestWorker,
    @Nullable String failure) {

  /** Only a completed checkpoint counts as saved. */
  public enum Outcome {
    IN_PROGRESS,
    COMPLETED,
    ABORTED
  }

  /** The phase durations of a worker's slowest task. */
  public record SlowestWorker(
      String name, double alignmentMs, double snapshotMs, double uploadMs) {}
}
