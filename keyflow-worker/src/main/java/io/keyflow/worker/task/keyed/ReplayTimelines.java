package io.keyflow.worker.task.keyed;

import static java.util.Objects.requireNonNull;

import io.keyflow.operators.BarrierRange;
import io.keyflow.operators.ReplayTimeline;
import io.keyflow.protocol.manifest.BarrierHistory;
import io.keyflow.protocol.manifest.RegainTimes;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.StageWatermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts the log's {@link BarrierHistory} to the {@link ReplayTimeline} of one stage. */
final class ReplayTimelines {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private ReplayTimelines() {}

  static ReplayTimeline createTimeline(KeyedTaskPlan plan) {
    BarrierHistory history = plan.barrierHistory();
    List<ReplayTimeline.Barrier> barriers = listBarriers(history, plan.clocks().getStage());
    if (barriers.size() < Math.max(2, history.getBarriersCount())) {
      RegainTimes times = plan.clocks().getRegainTimes();
      return ReplayTimeline.createUnrecorded(
          times.getProcessingTimeMillis() - times.getLostDurationMillis(),
          times.getProcessingTimeMillis());
    }
    Map<Long, Integer> indexesById = new HashMap<>();
    history
        .getBarriersList()
        .forEach(barrier -> indexesById.put(barrier.getCheckpointId(), indexesById.size()));
    Map<Integer, NavigableMap<Long, BarrierRange>> rangesBySplit = new HashMap<>();
    for (BarrierHistory.Split split : history.getSplitsList()) {
      rangesBySplit.put(
          plan.epoch().splits().getNumber(split.getId()), mapOffsets(split, indexesById));
    }
    return new ReplayTimeline(barriers, rangesBySplit);
  }

  /** Returns the hashes of the items that the lost checkpoints had rejected after retries. */
  static List<Integer> listRejectedItemHashes(KeyedTaskPlan plan) {
    return plan.barrierHistory().getBarriersList().stream()
        .flatMap(barrier -> barrier.getStagesList().stream())
        .filter(stage -> stage.getStage().equals(plan.clocks().getStage()))
        .flatMap(stage -> stage.getSnapshotTimes().getRejectedItemHashesList().stream())
        .toList();
  }

  /** Returns the greatest delay of the stage's timers, or {@code Long.MAX_VALUE} if unknown. */
  static long findMaxTimerDelayMillis(KeyedTaskPlan plan) {
    return plan.barrierHistory().getBarriersList().stream()
        .flatMap(barrier -> barrier.getStagesList().stream())
        .filter(stage -> stage.getStage().equals(plan.clocks().getStage()))
        .mapToLong(stage -> stage.getSnapshotTimes().getMaxTimerDelayMillis())
        .filter(delayMillis -> delayMillis > 0)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private static List<ReplayTimeline.Barrier> listBarriers(
      BarrierHistory history, String stageName) {
    List<ReplayTimeline.Barrier> barriers = new ArrayList<>();
    var latest =
        new ReplayTimeline.Barrier(
            0,
            UNKNOWN,
            UNKNOWN,
            UNKNOWN,
            UNKNOWN,
            UNKNOWN,
            UNKNOWN,
            false,
            0,
            Long.MAX_VALUE,
            UNKNOWN);
    for (BarrierHistory.Barrier barrier : history.getBarriersList()) {
      for (StageWatermark stage : barrier.getStagesList()) {
        if (stage.getStage().equals(stageName)) {
          SnapshotTimes times = stage.getSnapshotTimes();
          // The history can omit the snapshot's predecessor, and a retry is no arrival.
          boolean wasIdle =
              times.getFirstEventMillis() > 0
                  && times.getPreviousSnapshotMillis() == latest.maxProcessingMillis()
                  && !latest.hasDelayedCalls();
          latest =
              new ReplayTimeline.Barrier(
                  barrier.getCheckpointId(),
                  Math.max(latest.minProcessingMillis(), times.getMinProcessingTimeMillis()),
                  Math.max(latest.maxProcessingMillis(), times.getMaxProcessingTimeMillis()),
                  Math.max(latest.maxJobMillis(), times.getMaxJobTimeMillis()),
                  Math.max(latest.sourceMillis(), stage.getSourceTimeMillis()),
                  Math.max(latest.watermarkMillis(), stage.getEventTimeMillis()),
                  Math.max(latest.minWatermarkMillis(), times.getMinEventTimeMillis()),
                  times.getHasDelayedCalls(),
                  Math.max(latest.delayedCallJobMillis(), times.getDelayedCallJobTimeMillis()),
                  times.hasOutputWatermarkMillis()
                      ? times.getOutputWatermarkMillis()
                      : Long.MAX_VALUE,
                  wasIdle ? times.getFirstEventMillis() : UNKNOWN);
          barriers.add(latest);
        }
      }
    }
    return barriers;
  }

  private static NavigableMap<Long, BarrierRange> mapOffsets(
      BarrierHistory.Split split, Map<Long, Integer> indexesById) {
    NavigableMap<Long, BarrierRange> ranges = new TreeMap<>();
    if (split.getUnorderedCheckpointId() == 0) {
      long startOffset = split.getStartOffset();
      for (int index = 0; index < split.getOffsetsCount(); index++) {
        int endIndex = requireNonNull(indexesById.get(split.getCheckpointIds(index)));
        ranges.put(startOffset, new BarrierRange(endIndex - 1, endIndex));
        startOffset = split.getOffsets(index);
      }
      ranges.put(startOffset, new BarrierRange(indexesById.size() - 1, indexesById.size()));
    }
    return ranges;
  }
}
