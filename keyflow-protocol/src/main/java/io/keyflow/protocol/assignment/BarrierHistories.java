package io.keyflow.protocol.assignment;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.manifest.BarrierHistory;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.metadata.SplitMove;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Maintains the log's {@link BarrierHistory} (R2). All functions are pure. */
public final class BarrierHistories {
  private static final int MIN_BARRIER_COUNT = 4;

  /** A completed checkpoint of either kind. */
  public record Checkpoint(long id, long triggerTimeMillis, InputPosition input) {}

  private BarrierHistories() {}

  /** Returns whether a stage of {@code input} has not finished the replay of a fallback. */
  public static boolean isRegaining(InputPosition input) {
    return input.getWatermarksList().stream().anyMatch(StageWatermark::hasRegainTimes);
  }

  /**
   * Adds {@code replicated} to {@code history}, and removes what no fallback to {@code durable}
   * needs. Above {@code maxBytes}, it omits barriers, or returns an empty history.
   */
  public static BarrierHistory addCheckpoint(
      BarrierHistory history, Checkpoint durable, Checkpoint replicated, int maxBytes) {
    List<StageWatermark> stages = replicated.input().getWatermarksList();
    boolean isRegaining = isRegaining(durable.input());
    if (stages.isEmpty()
        || !stages.stream().allMatch(StageWatermark::hasSnapshotTimes)
        || (isRegaining && history.getBarriersCount() == 0)) {
      return BarrierHistory.getDefaultInstance();
    }
    BarrierHistory result = isRegaining ? history : removeSavedBarriers(history, durable, stages);
    if (replicated.id() > result.getBarriersList().getLast().getCheckpointId()) {
      result = appendBarrier(result, durable.input(), replicated);
    }
    while (result.getSerializedSize() > maxBytes) {
      if (result.getBarriersCount() <= MIN_BARRIER_COUNT) {
        return BarrierHistory.getDefaultInstance();
      }
      result = retainBarriers(result, selectSpacedBarriers(result.getBarriersList()));
    }
    return result;
  }

  /** Gives the offsets of each moved split to the name under which its data is now read (R3). */
  public static BarrierHistory moveSplits(BarrierHistory history, List<SplitMove> moves) {
    Map<SplitId, BarrierHistory.Split> splits = new LinkedHashMap<>();
    history.getSplitsList().forEach(split -> splits.put(split.getId(), split));
    List<BarrierHistory.Split> moved = new ArrayList<>();
    for (SplitMove move : moves) {
      BarrierHistory.Split split = splits.get(move.getFrom());
      if (split != null) {
        moved.add(split.toBuilder().setId(move.getTo()).build());
      }
    }
    for (SplitMove move : moves) {
      // An unordered split stays, because other data may already have been read under its name.
      for (SplitId id : List.of(move.getFrom(), move.getTo())) {
        splits.computeIfPresent(
            id, (_, split) -> split.getUnorderedCheckpointId() > 0 ? split : null);
      }
    }
    moved.forEach(split -> splits.put(split.getId(), split));
    return history.toBuilder().clearSplits().addAllSplits(splits.values()).build();
  }

  private static BarrierHistory removeSavedBarriers(
      BarrierHistory history, Checkpoint durable, List<StageWatermark> stages) {
    List<BarrierHistory.Barrier> barriers = history.getBarriersList();
    if (barriers.isEmpty() || barriers.getLast().getCheckpointId() < durable.id()) {
      return BarrierHistory.newBuilder().addBarriers(createFirstBarrier(durable, stages)).build();
    }
    int savedCount =
        (int)
            barriers.stream().filter(barrier -> barrier.getCheckpointId() <= durable.id()).count();
    return savedCount <= 1
        ? history
        : retainBarriers(history, barriers.subList(savedCount - 1, barriers.size()));
  }

  /** Checkpoint 0, an earlier release's and an earlier job's can lack stages or their times. */
  private static BarrierHistory.Barrier createFirstBarrier(
      Checkpoint durable, List<StageWatermark> stages) {
    var barrier = BarrierHistory.Barrier.newBuilder().setCheckpointId(durable.id());
    for (StageWatermark stage : stages) {
      barrier
          .addStagesBuilder()
          .setStage(stage.getStage())
          .setEventTimeMillis(Long.MIN_VALUE)
          .setSourceTimeMillis(Long.MIN_VALUE)
          .setSnapshotTimes(
              SnapshotTimes.newBuilder()
                  .setMinProcessingTimeMillis(durable.triggerTimeMillis())
                  .setMaxProcessingTimeMillis(durable.triggerTimeMillis())
                  .setMinEventTimeMillis(Long.MIN_VALUE)
                  .setMaxJobTimeMillis(
                      JobTime.selectStartMillis(durable.input(), durable.triggerTimeMillis())));
    }
    return barrier.build();
  }

  private static BarrierHistory appendBarrier(
      BarrierHistory history, InputPosition durableInput, Checkpoint checkpoint) {
    Map<SplitId, BarrierHistory.Split> splits = new LinkedHashMap<>();
    history.getSplitsList().forEach(split -> splits.put(split.getId(), split));
    Map<SplitId, SplitPosition> durablePositions = new HashMap<>();
    durableInput.getSplitsList().forEach(split -> durablePositions.put(split.getId(), split));
    for (SplitPosition position : checkpoint.input().getSplitsList()) {
      BarrierHistory.Split split = splits.get(position.getId());
      if (split == null) {
        SplitPosition start = durablePositions.getOrDefault(position.getId(), position);
        boolean isOrdered =
            durablePositions.containsKey(position.getId()) && start.getHeldRecordsCount() == 0;
        split =
            BarrierHistory.Split.newBuilder()
                .setId(position.getId())
                .setIdentity(start.getIdentity())
                .setStartOffset(start.getNextOffset())
                .setUnorderedCheckpointId(isOrdered ? 0 : checkpoint.id())
                .build();
      }
      split = appendOffset(split, position, checkpoint.id());
      if (split.getOffsetsCount() > 0 || split.getUnorderedCheckpointId() > 0) {
        splits.put(split.getId(), split);
      }
    }
    var barrier = BarrierHistory.Barrier.newBuilder().setCheckpointId(checkpoint.id());
    for (StageWatermark stage : checkpoint.input().getWatermarksList()) {
      barrier.addStages(
          stage.toBuilder()
              .clearRegainTimes()
              .clearJobTimeMillis()
              .clearMaxExpiredTimeMillis()
              .clearDeferredInputs());
    }
    return history.toBuilder()
        .addBarriers(barrier)
        .clearSplits()
        .addAllSplits(splits.values())
        .build();
  }

  /** A record that a fallback replays keeps the barrier that first followed it. */
  private static BarrierHistory.Split appendOffset(
      BarrierHistory.Split split, SplitPosition position, long checkpointId) {
    long lastOffset =
        split.getOffsetsCount() == 0 ? split.getStartOffset() : split.getOffsetsList().getLast();
    BarrierHistory.Split.Builder result = split.toBuilder();
    if (position.getNextOffset() > lastOffset) {
      result.addCheckpointIds(checkpointId).addOffsets(position.getNextOffset());
    }
    if (!position.getIdentity().isEmpty()) {
      result.setIdentity(position.getIdentity());
    }
    if (position.getHeldRecordsCount() > 0
        || (position.getNextOffset() < lastOffset && !position.hasRegainOffset())
        || (!split.getIdentity().isEmpty() && !split.getIdentity().equals(result.getIdentity()))) {
      result.setUnorderedCheckpointId(checkpointId);
    }
    return result.build();
  }

  /** Omits each inner barrier whose neighbors are within three mean distances. */
  private static List<BarrierHistory.Barrier> selectSpacedBarriers(
      List<BarrierHistory.Barrier> barriers) {
    long idRange = barriers.getLast().getCheckpointId() - barriers.getFirst().getCheckpointId();
    long maxIdDistance = Math.ceilDiv(3 * idRange, barriers.size() - 1);
    List<BarrierHistory.Barrier> selected = new ArrayList<>(List.of(barriers.getFirst()));
    for (int index = 1; index < barriers.size() - 1; index++) {
      if (barriers.get(index + 1).getCheckpointId() - selected.getLast().getCheckpointId()
          > maxIdDistance) {
        selected.add(barriers.get(index));
      }
    }
    selected.add(barriers.getLast());
    return selected;
  }

  /** {@code barriers} must include the last one of {@code history}. */
  private static BarrierHistory retainBarriers(
      BarrierHistory history, List<BarrierHistory.Barrier> barriers) {
    NavigableSet<Long> ids = new TreeSet<>();
    barriers.forEach(barrier -> ids.add(barrier.getCheckpointId()));
    BarrierHistory.Builder result = BarrierHistory.newBuilder().addAllBarriers(barriers);
    for (BarrierHistory.Split split : history.getSplitsList()) {
      NavigableMap<Long, Long> offsetsById = new TreeMap<>();
      offsetsById.put(ids.first(), split.getStartOffset());
      for (int index = 0; index < split.getOffsetsCount(); index++) {
        offsetsById.put(
            requireNonNull(ids.ceiling(split.getCheckpointIds(index))), split.getOffsets(index));
      }
      long startOffset = requireNonNull(offsetsById.pollFirstEntry()).getValue();
      if (!offsetsById.isEmpty() || split.getUnorderedCheckpointId() >= Math.max(1, ids.first())) {
        result.addSplits(
            split.toBuilder()
                .setStartOffset(startOffset)
                .setUnorderedCheckpointId(
                    split.getUnorderedCheckpointId() < ids.first()
                        ? 0
                        : split.getUnorderedCheckpointId())
                .clearCheckpointIds()
                .addAllCheckpointIds(offsetsById.keySet())
                .clearOffsets()
                .addAllOffsets(offsetsById.values()));
      }
    }
    return result.build();
  }
}
