package io.keyflow.coordinator.status;

import io.keyflow.protocol.history.StoredHistory;
import io.keyflow.protocol.history.StoredIncident;
import io.keyflow.protocol.history.StoredSample;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recorded load and incidents of a time range, oldest first.
 *
 * @param nowMs the leader's wall clock
 */
public record ClusterHistory(long nowMs, List<Sample> samples, List<Incident> incidents) {
  private static final MathContext PRECISION = new MathContext(4);

  /**
   * A period. A value is null if it was unknown for all of it, and the time between two samples
   * that are not adjacent has no data.
   *
   * @param lagMs like {@code sourceLagRecords}, the maximum. Rates and ratios are means
   * @param workerCount the least number of responsive workers with key groups
   * @param bottleneck the ID of the operator that was the bottleneck for the longest time
   */
  public record Sample(
      long startTimeMs,
      long endTimeMs,
      @Nullable Long lagMs,
      @Nullable Long sourceLagRecords,
      @Nullable Double recordsPerSecond,
      @Nullable Double queriesPerSecond,
      int workerCount,
      @Nullable String bottleneck,
      List<OperatorLoad> operators,
      List<HotKeyStatus> hotKeys) {}

  /** See {@link OperatorStatus.Load}. */
  public record OperatorLoad(
      String id,
      double recordsInPerSecond,
      double recordsOutPerSecond,
      double busyRatio,
      double maxBusyRatio,
      double backpressureRatio) {}

  /** Returns what overlaps the range from {@code sinceMs} to {@code untilMs}. */
  public static ClusterHistory selectRange(
      StoredHistory stored, long nowMs, long sinceMs, long untilMs) {
    return new ClusterHistory(
        nowMs,
        stored.getSamplesList().stream()
            .filter(
                sample ->
                    sample.getEndTimeMillis() > sinceMs && sample.getStartTimeMillis() < untilMs)
            .map(ClusterHistory::convertSample)
            .toList(),
        stored.getIncidentsList().stream()
            .filter(
                incident -> !incident.hasEndTimeMillis() || incident.getEndTimeMillis() >= sinceMs)
            .filter(incident -> incident.getStartTimeMillis() <= untilMs)
            .sorted(Comparator.comparingLong(StoredIncident::getStartTimeMillis))
            .map(Incident::fromStored)
            .toList());
  }

  private static Sample convertSample(StoredSample sample) {
    return new Sample(
        sample.getStartTimeMillis(),
        sample.getEndTimeMillis(),
        sample.hasLagMillis() ? sample.getLagMillis() : null,
        sample.hasSourceLagRecords() ? sample.getSourceLagRecords() : null,
        sample.hasRecordsPerSecond() ? roundValue(sample.getRecordsPerSecond()) : null,
        sample.hasQueriesPerSecond() ? roundValue(sample.getQueriesPerSecond()) : null,
        sample.getWorkerCount(),
        sample.getBottleneck().isEmpty() ? null : sample.getBottleneck(),
        sample.getOperatorsList().stream()
            .map(
                load ->
                    new OperatorLoad(
                        load.getId(),
                        roundValue(load.getRecordsInPerSecond()),
                        roundValue(load.getRecordsOutPerSecond()),
                        roundValue(load.getBusyRatio()),
                        roundValue(load.getMaxBusyRatio()),
                        roundValue(load.getBackpressureRatio())))
            .toList(),
        sample.getHotKeysList().stream()
            .map(
                key ->
                    new HotKeyStatus(
                        key.getStage(),
                        key.getKey(),
                        key.getTruncated(),
                        key.getWorker(),
                        roundValue(key.getRecordsPerSecond())))
            .toList());
  }

  /** Keeps the JSON of thousands of values short. */
  private static double roundValue(float value) {
    return Float.isFinite(value) ? new BigDecimal(value, PRECISION).doubleValue() : 0;
  }
}
