package io.keyflow.coordinator.history;

import io.keyflow.coordinator.status.Bottleneck;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.HotKeyStatus;
import io.keyflow.coordinator.status.OperatorStatus;
import io.keyflow.coordinator.status.WorkerStatus;
import io.keyflow.protocol.history.StoredHotKey;
import io.keyflow.protocol.history.StoredLoad;
import io.keyflow.protocol.history.StoredSample;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Creates and merges the samples of the history. */
final class Samples {
  private static final int MAX_HOT_KEY_COUNT = 3;

  private Samples() {}

  /** The status sums the workers' samples, so its totals count only if every owner has one. */
  static StoredSample createSample(ClusterStatus status, long startMillis, long endMillis) {
    List<WorkerStatus> owners =
        status.workers().stream().filter(worker -> worker.keyGroupCount() > 0).toList();
    StoredSample.Builder sample =
        StoredSample.newBuilder()
            .setStartTimeMillis(startMillis)
            .setEndTimeMillis(endMillis)
            .setWorkerCount(
                (int)
                    owners.stream()
                        .filter(owner -> owner.state() != WorkerStatus.State.SUSPECTED)
                        .count());
    if (status.attempt() > 0) {
      sample.setLagMillis(status.lagMs());
    }
    if (!status.sourceLagOutdated()) {
      sample.setSourceLagRecords(status.sourceLagRecords());
    }
    if (owners.isEmpty() || !owners.stream().allMatch(WorkerStatus::statisticsCurrent)) {
      return sample.build();
    }
    sample
        .setRecordsPerSecond((float) status.recordsPerSecond())
        .setQueriesPerSecond((float) status.queriesPerSecond());
    Optional.ofNullable(status.bottleneck())
        .map(Bottleneck::operator)
        .ifPresent(sample::setBottleneck);
    for (OperatorStatus operator : status.operators()) {
      OperatorStatus.Load load = operator.load();
      if (load != null) {
        sample
            .addOperatorsBuilder()
            .setId(operator.id())
            .setRecordsInPerSecond((float) load.recordsInPerSecond())
            .setRecordsOutPerSecond((float) load.recordsOutPerSecond())
            .setBusyRatio((float) load.busyRatio())
            .setMaxBusyRatio((float) load.maxBusyRatio())
            .setBackpressureRatio((float) load.backpressureRatio());
      }
    }
    for (HotKeyStatus key : status.hotKeys()) {
      sample
          .addHotKeysBuilder()
          .setStage(key.stage())
          .setKey(key.key())
          .setTruncated(key.truncated())
          .setWorker(key.worker())
          .setRecordsPerSecond((float) key.recordsPerSecond());
    }
    return sample.build();
  }

  /** Merges adjacent samples, oldest first. A mean covers only those that have the value. */
  static StoredSample mergeSamples(List<StoredSample> parts, int tier) {
    StoredSample.Builder merged =
        StoredSample.newBuilder()
            .setStartTimeMillis(parts.getFirst().getStartTimeMillis())
            .setEndTimeMillis(parts.getLast().getEndTimeMillis())
            .setTier(tier)
            .setWorkerCount(
                parts.stream().mapToInt(StoredSample::getWorkerCount).min().orElseThrow());
    parts.stream()
        .filter(StoredSample::hasLagMillis)
        .mapToLong(StoredSample::getLagMillis)
        .max()
        .ifPresent(merged::setLagMillis);
    parts.stream()
        .filter(StoredSample::hasSourceLagRecords)
        .mapToLong(StoredSample::getSourceLagRecords)
        .max()
        .ifPresent(merged::setSourceLagRecords);
    List<StoredSample> measured = parts.stream().filter(StoredSample::hasRecordsPerSecond).toList();
    if (measured.isEmpty()) {
      return merged.build();
    }
    var records = new Mean();
    var queries = new Mean();
    Map<String, Long> millisByBottleneck = new TreeMap<>();
    for (StoredSample part : measured) {
      records.addValue(part.getRecordsPerSecond(), getDurationMillis(part));
      queries.addValue(part.getQueriesPerSecond(), getDurationMillis(part));
      if (!part.getBottleneck().isEmpty()) {
        millisByBottleneck.merge(part.getBottleneck(), getDurationMillis(part), Long::sum);
      }
    }
    millisByBottleneck.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .ifPresent(longest -> merged.setBottleneck(longest.getKey()));
    return merged
        .setRecordsPerSecond(records.getValue())
        .setQueriesPerSecond(queries.getValue())
        .addAllOperators(mergeLoads(measured))
        .addAllHotKeys(mergeHotKeys(measured))
        .build();
  }

  private static List<StoredLoad> mergeLoads(List<StoredSample> parts) {
    Map<String, LoadMeans> meansById = new LinkedHashMap<>();
    for (StoredSample part : parts) {
      for (StoredLoad load : part.getOperatorsList()) {
        meansById
            .computeIfAbsent(load.getId(), LoadMeans::new)
            .addLoad(load, getDurationMillis(part));
      }
    }
    return meansById.values().stream().map(LoadMeans::getLoad).toList();
  }

  /** A key that a part does not list counts as idle during it. */
  private static List<StoredHotKey> mergeHotKeys(List<StoredSample> parts) {
    float totalMillis = parts.stream().mapToLong(Samples::getDurationMillis).sum();
    Map<List<String>, StoredHotKey.Builder> keys = new LinkedHashMap<>();
    for (StoredSample part : parts) {
      for (StoredHotKey key : part.getHotKeysList()) {
        StoredHotKey.Builder sum =
            keys.computeIfAbsent(
                List.of(key.getStage(), key.getKey()),
                _ -> key.toBuilder().clearRecordsPerSecond());
        sum.setWorker(key.getWorker())
            .setRecordsPerSecond(
                sum.getRecordsPerSecond()
                    + key.getRecordsPerSecond() * getDurationMillis(part) / totalMillis);
      }
    }
    return keys.values().stream()
        .map(StoredHotKey.Builder::build)
        .sorted(Comparator.comparingDouble(StoredHotKey::getRecordsPerSecond).reversed())
        .limit(MAX_HOT_KEY_COUNT)
        .toList();
  }

  private static long getDurationMillis(StoredSample sample) {
    return sample.getEndTimeMillis() - sample.getStartTimeMillis();
  }

  /** A mean over time. */
  private static final class Mean {
    private double weightedSum;
    private long totalMillis;

    void addValue(double value, long durationMillis) {
      weightedSum += value * durationMillis;
      totalMillis += durationMillis;
    }

    float getValue() {
      return (float) (weightedSum / totalMillis);
    }
  }

  /** The means of one operator. */
  private static final class LoadMeans {
    private final String id;
    private final Mean recordsIn = new Mean();
    private final Mean recordsOut = new Mean();
    private final Mean busy = new Mean();
    private final Mean maxBusy = new Mean();
    private final Mean backpressure = new Mean();

    LoadMeans(String id) {
      this.id = id;
    }

    void addLoad(StoredLoad load, long durationMillis) {
      recordsIn.addValue(load.getRecordsInPerSecond(), durationMillis);
      recordsOut.addValue(load.getRecordsOutPerSecond(), durationMillis);
      busy.addValue(load.getBusyRatio(), durationMillis);
      maxBusy.addValue(load.getMaxBusyRatio(), durationMillis);
      backpressure.addValue(load.getBackpressureRatio(), durationMillis);
    }

    StoredLoad getLoad() {
      return StoredLoad.newBuilder()
          .setId(id)
          .setRecordsInPerSecond(recordsIn.getValue())
          .setRecordsOutPerSecond(recordsOut.getValue())
          .setBusyRatio(busy.getValue())
          .setMaxBusyRatio(maxBusy.getValue())
          .setBackpressureRatio(backpressure.getValue())
          .build();
    }
  }
}
