package io.keyflow.coordinator.status;

import java.util.List;

/**
 * One worker, as of its latest heartbeat.
 *
 * @param incarnation in hexadecimal
 * @param address the advertised host and {@code node.port}
 * @param statisticsAgeMs the age of the sizes and counts. The rates are 0, and there are no hot
 *     keys, unless the sample is current
 * @param statisticsCurrent whether the sizes, counts and rates are known and describe the present
 * @param stateBytes the state in memory
 * @param coldKeyCount the part of {@code keyCount} that is on disk
 * @param coldBytes the compressed size of those keys
 * @param missingSegmentBytes the segments of its key groups and backups that its disk lacks
 * @param segmentDownloadSeconds the expected time until it has them, or -1 without progress
 * @param recordsPerSecond the events that all its stages process
 * @param sourceRecordsPerSecond the records that it reads, its part of the cluster's rate
 * @param load the average that plans use: records read and processed per second, or 0
 */
public record WorkerStatus(
    String name,
    String incarnation,
    String address,
    String machine,
    String zone,
    State state,
    int keyGroupCount,
    List<KeyGroupRange> keyGroupRanges,
    int splitCount,
    long heartbeatAgeMs,
    long statisticsAgeMs,
    boolean statisticsCurrent,
    double load,
    double recordsPerSecond,
    double sourceRecordsPerSecond,
    double queriesPerSecond,
    double nanosPerRecord,
    long stateBytes,
    long stateCapacityBytes,
    long keyCount,
    long coldKeyCount,
    long coldBytes,
    long cachedSegmentBytes,
    long missingSegmentBytes,
    long segmentDownloadSeconds,
    long bufferedBytes,
    long sourceLagRecords,
    List<HotKey> hotKeys) {

  /** The worker's role in the current attempt. */
  public enum State {
    STANDBY,
    RESTORING,
    CATCHING_UP,
    SERVING,
    SUSPECTED,
    DRAINING,
    DRAINED,
    /** Removed as unhealthy; gets key groups again after a backoff. */
    QUARANTINED
  }

  /** Both bounds are inclusive. */
  public record KeyGroupRange(int first, int last) {}

  /** A key, or its prefix if {@code truncated}, and its estimated share of the worker's events. */
  public record HotKey(
      String stage,
      String key,
      boolean truncated,
      double recordFraction,
      double recordsPerSecond) {}
}
