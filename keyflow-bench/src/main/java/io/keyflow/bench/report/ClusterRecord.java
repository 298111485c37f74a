package io.keyflow.bench.report;

import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import java.util.List;

/** What the admin API reported during a run. Each list is oldest first. */
public record ClusterRecord(
    List<Sample> samples, List<CheckpointStatus> checkpoints, List<RecoveryTimeline> recoveries) {
  /**
   * One reading of the status.
   *
   * @param workerCount the workers that own key groups
   * @param maxBufferedBytes the shuffle data buffered by the worker that buffers most
   * @param coldBytes the compressed size of the cold keys, which {@code stateBytes} omits
   * @param isProtected whether the job runs, and every key group has all its backups and segment
   *     files
   */
  public record Sample(
      long timeMillis,
      int workerCount,
      long stateBytes,
      long maxBufferedBytes,
      long sourceLagRecords,
      long keyCount,
      long coldKeyCount,
      long coldBytes,
      boolean isProtected) {}
}
