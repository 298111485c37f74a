package io.keyflow.protocol.assignment;

import io.keyflow.protocol.manifest.ExpiryLimit;
import io.keyflow.protocol.manifest.IndexFill;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Selects the job time, on which TTL runs (K6), at which an epoch starts. */
public final class JobTime {

  private JobTime() {}

  /**
   * Returns the job time of the checkpoint with {@code input}, or {@code triggerTimeMillis} if it
   * has no state. Release 0.1.0 ran TTL on record timestamps, so its checkpoints continue from the
   * time that its stages had reached, which one split cannot advance.
   */
  public static long selectStartMillis(InputPosition input, long triggerTimeMillis) {
    long jobMillis = Long.MIN_VALUE;
    long recordMillis = Long.MIN_VALUE;
    for (StageWatermark stage : input.getWatermarksList()) {
      jobMillis =
          Math.max(jobMillis, stage.hasJobTimeMillis() ? stage.getJobTimeMillis() : jobMillis);
      recordMillis = Math.max(recordMillis, stage.getSourceTimeMillis());
    }
    if (jobMillis != Long.MIN_VALUE) {
      return jobMillis;
    }
    if (recordMillis != Long.MIN_VALUE) {
      return recordMillis;
    }
    return input.getSplitsList().stream()
        .filter(SplitPosition::hasSourceTimeMillis)
        .mapToLong(SplitPosition::getSourceTimeMillis)
        .min()
        .orElse(triggerTimeMillis);
  }

  /** Combines the clocks that two tasks of one stage had at a barrier. */
  public static StageWatermark mergeClocks(StageWatermark left, StageWatermark right) {
    StageWatermark.Builder merged =
        left.toBuilder()
            .mergeFrom(right)
            .setEventTimeMillis(Math.max(left.getEventTimeMillis(), right.getEventTimeMillis()))
            .setSourceTimeMillis(Math.max(left.getSourceTimeMillis(), right.getSourceTimeMillis()));
    if (left.hasJobTimeMillis()) {
      merged.setJobTimeMillis(Math.max(left.getJobTimeMillis(), merged.getJobTimeMillis()));
    }
    if (left.hasMaxExpiredTimeMillis()) {
      merged.setMaxExpiredTimeMillis(
          Math.max(left.getMaxExpiredTimeMillis(), merged.getMaxExpiredTimeMillis()));
    }
    if (left.getExpiryLimitsCount() > 0) {
      List<ExpiryLimit> limits = combineLimits(merged.getExpiryLimitsList());
      merged.clearExpiryLimits().addAllExpiryLimits(limits);
    }
    if (left.getIndexFillsCount() > 0) {
      List<IndexFill> fills = combineFills(merged.getIndexFillsList());
      merged.clearIndexFills().addAllIndexFills(fills);
    }
    if (left.hasSnapshotTimes() && right.hasSnapshotTimes()) {
      merged.setSnapshotTimes(
          mergeSnapshotTimes(left.getSnapshotTimes(), right.getSnapshotTimes()));
    }
    return merged.build();
  }

  /** Returns one limit for each time. Most tasks have the same. */
  private static List<ExpiryLimit> combineLimits(List<ExpiryLimit> limits) {
    Map<Long, BitSet> keyGroupsByMillis = new TreeMap<>();
    for (ExpiryLimit limit : limits) {
      keyGroupsByMillis
          .computeIfAbsent(limit.getMaxExpiredTimeMillis(), _ -> new BitSet())
          .or(KeyGroupSets.decode(limit.getKeyGroups()));
    }
    return keyGroupsByMillis.entrySet().stream()
        .map(entry -> createExpiryLimit(entry.getValue(), entry.getKey()))
        .toList();
  }

  /** Returns the union of the key groups for each definition ID. */
  private static List<IndexFill> combineFills(List<IndexFill> fills) {
    Map<String, BitSet> keyGroupsById = new TreeMap<>();
    for (IndexFill fill : fills) {
      keyGroupsById
          .computeIfAbsent(fill.getDefinitionId(), _ -> new BitSet())
          .or(KeyGroupSets.decode(fill.getKeyGroups()));
    }
    return keyGroupsById.entrySet().stream()
        .map(
            entry ->
                IndexFill.newBuilder()
                    .setDefinitionId(entry.getKey())
                    .setKeyGroups(KeyGroupSets.encode(entry.getValue()))
                    .build())
        .toList();
  }

  public static ExpiryLimit createExpiryLimit(BitSet keyGroups, long maxExpiredMillis) {
    return ExpiryLimit.newBuilder()
        .setKeyGroups(KeyGroupSets.encode(keyGroups))
        .setMaxExpiredTimeMillis(maxExpiredMillis)
        .build();
  }

  private static SnapshotTimes mergeSnapshotTimes(SnapshotTimes left, SnapshotTimes right) {
    SnapshotTimes.Builder merged = left.toBuilder().mergeFrom(right);
    if (left.hasHeldReadUpToMillis()) {
      merged.setHeldReadUpToMillis(
          Math.min(left.getHeldReadUpToMillis(), merged.getHeldReadUpToMillis()));
    }
    if (left.hasFinishedReadUpToMillis()) {
      merged.setFinishedReadUpToMillis(
          Math.min(left.getFinishedReadUpToMillis(), merged.getFinishedReadUpToMillis()));
    }
    if (left.hasIdleUntilMillis()) {
      merged.setIdleUntilMillis(Math.max(left.getIdleUntilMillis(), merged.getIdleUntilMillis()));
    }
    return merged
        .setHasDelayedCalls(left.getHasDelayedCalls() || right.getHasDelayedCalls())
        .setAwaitsCalls(left.getAwaitsCalls() || right.getAwaitsCalls())
        .setAwaitsInputEnd(left.getAwaitsInputEnd() || right.getAwaitsInputEnd())
        .build();
  }
}
