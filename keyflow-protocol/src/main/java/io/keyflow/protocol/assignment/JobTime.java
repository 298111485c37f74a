package io.keyflow.protocol.assignment;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.RegainTimes;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import java.util.List;

/** Selects the job time, on which TTL runs (K6), at which an epoch starts. */
public final class JobTime {
  /** Limits the size of the barrier history. */
  private static final int MAX_REJECTED_HASH_COUNT = 256;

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
    if (left.hasRegainTimes()) {
      merged.setRegainTimes(mergeRegainTimes(left.getRegainTimes(), merged.getRegainTimes()));
    }
    if (left.getDeferredInputsCount() > 0) {
      merged.clearDeferredInputs().addAllDeferredInputs(left.getDeferredInputsList());
    }
    if (left.hasSnapshotTimes() && right.hasSnapshotTimes()) {
      merged.setSnapshotTimes(
          mergeSnapshotTimes(left.getSnapshotTimes(), right.getSnapshotTimes()));
    }
    return merged.build();
  }

  private static SnapshotTimes mergeSnapshotTimes(SnapshotTimes left, SnapshotTimes right) {
    SnapshotTimes.Builder merged = left.toBuilder().mergeFrom(right);
    if (left.hasOutputWatermarkMillis()) {
      merged.setOutputWatermarkMillis(
          Math.min(left.getOutputWatermarkMillis(), merged.getOutputWatermarkMillis()));
    }
    List<Integer> hashes =
        merged.getRejectedItemHashesList().stream()
            .distinct()
            .limit(MAX_REJECTED_HASH_COUNT)
            .toList();
    merged.clearRejectedItemHashes().addAllRejectedItemHashes(hashes);
    if (left.hasHeldReadUpToMillis()) {
      merged.setHeldReadUpToMillis(
          Math.min(left.getHeldReadUpToMillis(), merged.getHeldReadUpToMillis()));
    }
    if (left.hasMinTimerDelayMillis()) {
      merged.setMinTimerDelayMillis(
          Math.min(left.getMinTimerDelayMillis(), merged.getMinTimerDelayMillis()));
    }
    return merged
        .setMinProcessingTimeMillis(
            Math.min(left.getMinProcessingTimeMillis(), right.getMinProcessingTimeMillis()))
        .setMaxProcessingTimeMillis(
            Math.max(left.getMaxProcessingTimeMillis(), right.getMaxProcessingTimeMillis()))
        .setMaxJobTimeMillis(Math.max(left.getMaxJobTimeMillis(), right.getMaxJobTimeMillis()))
        .setMinEventTimeMillis(
            Math.min(left.getMinEventTimeMillis(), right.getMinEventTimeMillis()))
        .setDelayedCallJobTimeMillis(
            Math.max(left.getDelayedCallJobTimeMillis(), right.getDelayedCallJobTimeMillis()))
        .setMaxTimerDelayMillis(
            Math.max(left.getMaxTimerDelayMillis(), right.getMaxTimerDelayMillis()))
        .setFirstEventMillis(Math.min(left.getFirstEventMillis(), right.getFirstEventMillis()))
        .setPreviousSnapshotMillis(
            Math.max(left.getPreviousSnapshotMillis(), right.getPreviousSnapshotMillis()))
        .setHasDelayedCalls(left.getHasDelayedCalls() || right.getHasDelayedCalls())
        .setUsesProcessingTime(left.getUsesProcessingTime() || right.getUsesProcessingTime())
        .build();
  }

  /** Makes a {@code restored} stage remember its clocks in a {@code lost} checkpoint (R2). */
  public static StageWatermark addRegainTimes(
      StageWatermark restored,
      StageWatermark lost,
      long triggerTimeMillis,
      long lostDurationMillis) {
    RegainTimes times =
        RegainTimes.newBuilder()
            .setEventTimeMillis(lost.getEventTimeMillis())
            .setProcessingTimeMillis(triggerTimeMillis)
            .setLostDurationMillis(lostDurationMillis)
            .setMaxExpiredTimeMillis(lost.getMaxExpiredTimeMillis())
            .build();
    if (lost.hasRegainTimes()) {
      times = mergeRegainTimes(times, lost.getRegainTimes().toBuilder().clearHasKeyTimes().build());
    }
    if (restored.hasRegainTimes()) {
      times = mergeRegainTimes(times, restored.getRegainTimes());
    }
    StageWatermark.Builder result = restored.toBuilder().setRegainTimes(times);
    // A replayed write whose first job time is unknown must not be stamped before it.
    if (lost.getJobTimeMillis() > restored.getJobTimeMillis()) {
      result.setJobTimeMillis(lost.getJobTimeMillis());
    }
    return result.build();
  }

  /** Returns the times that satisfy both {@code left} and {@code right} (R2). */
  public static RegainTimes mergeRegainTimes(RegainTimes left, RegainTimes right) {
    return RegainTimes.newBuilder()
        .setEventTimeMillis(Math.max(left.getEventTimeMillis(), right.getEventTimeMillis()))
        .setProcessingTimeMillis(
            Math.max(left.getProcessingTimeMillis(), right.getProcessingTimeMillis()))
        .setLostDurationMillis(
            Math.max(left.getLostDurationMillis(), right.getLostDurationMillis()))
        .setAwaitedTimerMillis(
            Math.max(left.getAwaitedTimerMillis(), right.getAwaitedTimerMillis()))
        .setMaxExpiredTimeMillis(
            Math.max(left.getMaxExpiredTimeMillis(), right.getMaxExpiredTimeMillis()))
        .setHasKeyTimes(left.getHasKeyTimes() || right.getHasKeyTimes())
        .build();
  }
}
