package io.keyflow.coordinator.membership;

import io.keyflow.protocol.control.WorkerStatistics;

/**
 * Rates between a worker's last two statistics samples.
 *
 * @param nanosPerRecord 0 if no record was processed
 * @param busyTaskCount the mean number of keyed tasks that were processing records
 * @param busyCoreCount the CPU time of the process per elapsed time
 * @param queryStallFraction the fraction of the time in which a stall would have made a query late
 */
public record WorkerRates(
    double sourceRecordsPerSecond,
    double recordsPerSecond,
    double queriesPerSecond,
    double nanosPerRecord,
    double busyTaskCount,
    double lateHeartbeatsPerSecond,
    double busyCoreCount,
    double queryStallFraction) {
  public static final WorkerRates ZERO = new WorkerRates(0, 0, 0, 0, 0, 0, 0, 0);

  /** A single pause, however long, makes only one heartbeat of a sample late. */
  public static final double MIN_REPEATED_LATE_HEARTBEATS_PER_SECOND = 1.5;

  boolean hasStalled() {
    return queryStallFraction > 0
        || lateHeartbeatsPerSecond >= MIN_REPEATED_LATE_HEARTBEATS_PER_SECOND;
  }

  static WorkerRates computeRates(WorkerStatistics previous, WorkerStatistics current) {
    double elapsedNanos = (double) (current.getSampleTimeNanos() - previous.getSampleTimeNanos());
    double elapsedSeconds = elapsedNanos / 1e9;
    double recordCount =
        (double) (current.getProcessedRecordCount() - previous.getProcessedRecordCount());
    double processingNanos =
        (double) (current.getProcessingNanos() - previous.getProcessingNanos());
    return new WorkerRates(
        (current.getSourceRecordCount() - previous.getSourceRecordCount()) / elapsedSeconds,
        recordCount / elapsedSeconds,
        (current.getQueryCount() - previous.getQueryCount()) / elapsedSeconds,
        recordCount > 0 ? processingNanos / recordCount : 0,
        processingNanos / elapsedNanos,
        (current.getLateHeartbeatCount() - previous.getLateHeartbeatCount()) / elapsedSeconds,
        (current.getProcessCpuNanos() - previous.getProcessCpuNanos()) / elapsedNanos,
        (current.getQueryStallNanos() - previous.getQueryStallNanos()) / elapsedNanos);
  }
}
