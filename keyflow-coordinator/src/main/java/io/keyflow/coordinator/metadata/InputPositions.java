package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.SplitPositionOrBuilder;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Combines positions of the job's input. All functions are pure. */
public final class InputPositions {
  /** Half of what a checkpoint's log entry has left beside the greatest number of positions. */
  public static final int MAX_CATCH_UP_FINGERPRINT_BYTES = 2 << 20;

  private InputPositions() {}

  /** Returns {@code previous} as updated by the positions that all workers had at one barrier. */
  public static InputPosition mergePositions(InputPosition previous, List<InputPosition> parts) {
    Map<SplitId, SplitPosition> positions = MetadataQueries.indexBySplit(previous);
    Map<String, StageWatermark> watermarks = new TreeMap<>();
    ResubmissionPosition resubmission = previous.getResubmission();
    for (InputPosition part : parts) {
      positions.putAll(MetadataQueries.indexBySplit(part));
      if (part.hasResubmission()) {
        resubmission = part.getResubmission();
      }
      for (StageWatermark watermark : part.getWatermarksList()) {
        watermarks.merge(watermark.getStage(), watermark, JobTime::mergeClocks);
      }
    }
    return InputPosition.newBuilder()
        .addAllSplits(positions.values())
        .addAllWatermarks(watermarks.values())
        .setResubmission(resubmission)
        .build();
  }

  /** Describes how the acknowledged splits differ from the assigned ones, if they do. */
  public static Optional<String> findSplitMismatch(
      InputPosition acknowledged, WorkerAssignment share) {
    Set<SplitId> actualSplits = MetadataQueries.indexBySplit(acknowledged).keySet();
    return actualSplits.equals(new HashSet<>(share.getSplitsList()))
        ? Optional.empty()
        : Optional.of(
            "acknowledged the splits %s, expected %s"
                .formatted(
                    actualSplits.stream().map(SplitId::getSplit).toList(),
                    share.getSplitsList().stream().map(SplitId::getSplit).toList()));
  }

  /** Returns {@code later}, with the positions of {@code earlier} for the splits that it lacks. */
  static InputPosition addMissingSplits(InputPosition later, InputPosition earlier) {
    Map<SplitId, SplitPosition> positions = MetadataQueries.indexBySplit(earlier);
    positions.putAll(MetadataQueries.indexBySplit(later));
    return later.toBuilder().clearSplits().addAllSplits(positions.values()).build();
  }

  /**
   * Returns {@code durable} with the log's positions, which are the same except for the splits that
   * were added or renamed since.
   */
  public static InputPosition addDiscoveredSplits(InputPosition durable, InputPosition logged) {
    InputPosition.Builder input = durable.toBuilder().clearSplits();
    logged
        .getSplitsList()
        .forEach(
            split ->
                input.addSplits(split.toBuilder().clearCatchUpOffset().clearCatchUpFingerprint()));
    return input.build();
  }

  /** Makes the {@code restored} positions remember how far the {@code replaced} ones got (R2). */
  static InputPosition addCatchUpOffsets(InputPosition restored, InputPosition replaced) {
    Map<SplitId, SplitPosition> replacedById = MetadataQueries.indexBySplit(replaced);
    InputPosition.Builder input = restored.toBuilder();
    for (SplitPosition.Builder position : input.getSplitsBuilderList()) {
      SplitPosition previous = replacedById.get(position.getId());
      if (previous != null && isSameSplit(position, previous)) {
        long greatestOffset = Math.max(previous.getNextOffset(), previous.getCatchUpOffset());
        if (greatestOffset > position.getNextOffset()) {
          position.setCatchUpOffset(Math.max(greatestOffset, position.getCatchUpOffset()));
        }
      }
    }
    return input.build();
  }

  /** Like {@link #addCatchUpOffsets}, and keeps the fingerprints of the {@code lost} positions. */
  static InputPosition applyFallback(InputPosition durable, InputPosition lost) {
    Map<SplitId, SplitPosition> lostById = MetadataQueries.indexBySplit(lost);
    InputPosition.Builder input = addCatchUpOffsets(durable, lost).toBuilder();
    long totalBytes = 0;
    for (SplitPosition.Builder position : input.getSplitsBuilderList()) {
      SplitPosition later = lostById.get(position.getId());
      if (later != null
          && isSameSplit(position, later)
          && later.getNextOffset() > position.getNextOffset()) {
        position.setCatchUpFingerprint(
            later.getCatchUpFingerprint().isEmpty()
                ? later.getFingerprint()
                : later.getCatchUpFingerprint());
      }
      totalBytes += position.getCatchUpFingerprintBytes().size();
      if (totalBytes > MAX_CATCH_UP_FINGERPRINT_BYTES) {
        position.clearCatchUpFingerprint();
      }
    }
    return input.build();
  }

  /**
   * Returns the positions after an operator's restore. One of older state must reach the {@code
   * replaced} positions. Any other accepts the loss of all that was not saved (R2).
   */
  static InputPosition applyRestore(InputPosition restored, InputPosition replaced) {
    InputPosition accepted = clearCatchUpOffsets(restored);
    boolean isOlder = !addCatchUpOffsets(accepted, clearCatchUpOffsets(replaced)).equals(accepted);
    return isOlder ? applyFallback(accepted, replaced) : accepted;
  }

  private static InputPosition clearCatchUpOffsets(InputPosition positions) {
    InputPosition.Builder input = positions.toBuilder();
    input
        .getSplitsBuilderList()
        .forEach(split -> split.clearCatchUpOffset().clearCatchUpFingerprint());
    return input.build();
  }

  /** Continues the job time from the {@code lost} checkpoint, so that a fallback extends no TTL. */
  static InputPosition advanceJobTime(InputPosition restored, InputPosition lost) {
    long lostMillis = JobTime.selectStartMillis(lost, Long.MIN_VALUE);
    InputPosition.Builder input = restored.toBuilder();
    for (StageWatermark.Builder stage : input.getWatermarksBuilderList()) {
      if (stage.hasJobTimeMillis() && stage.getJobTimeMillis() < lostMillis) {
        stage.setJobTimeMillis(lostMillis);
      }
    }
    return input.build();
  }

  /** A reader can learn a split's identity after the checkpoint that is restored. */
  private static boolean isSameSplit(SplitPositionOrBuilder restored, SplitPosition later) {
    return restored.getIdentity().isEmpty() || restored.getIdentity().equals(later.getIdentity());
  }
}
