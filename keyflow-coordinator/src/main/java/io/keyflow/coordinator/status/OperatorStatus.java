package io.keyflow.coordinator.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source, a stage or a sink of the job.
 *
 * @param inputs the IDs of the operators that write to it
 * @param load null while no worker that runs it has a current sample
 */
public record OperatorStatus(
    String id, Kind kind, String name, List<String> inputs, @Nullable Load load) {
  /** An index is a generated stage, and has the ID of one. */
  public enum Kind {
    SOURCE,
    STAGE,
    INDEX,
    SINK
  }

  /**
   * Averages of about 5 s. A ratio is a fraction of a task's time: the mean or the greatest of all
   * tasks. A sink has one task, on the leader, which is busy while saved output is unpublished.
   *
   * @param busiestWorker null for a sink
   * @param outputDelayMs how long a sink's oldest unpublished output has waited; otherwise 0
   */
  public record Load(
      double recordsInPerSecond,
      double recordsOutPerSecond,
      int taskCount,
      double busyRatio,
      double maxBusyRatio,
      @Nullable String busiestWorker,
      double backpressureRatio,
      double maxBackpressureRatio,
      long outputDelayMs) {}
}
