package io.keyflow.coordinator.metadata;

import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.SinkState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Values about output and resubmissions that derive from {@link ClusterMetadata}. */
public final class OutputQueries {
  /** Receives rejected records in addition to the store, and has its own progress. */
  public static final String DEAD_LETTER_SINK = "$dead-letter";

  private OutputQueries() {}

  public static SinkState getSinkState(ClusterMetadata metadata, String sink) {
    return metadata.getOutput().getSinksOrDefault(sink, SinkState.getDefaultInstance());
  }

  /** Returns the checkpoint up to which {@code sink} has its output. */
  public static long getPublishedCheckpointId(ClusterMetadata metadata, String sink) {
    return Math.max(
        metadata.getPublishedCheckpointId(),
        getSinkState(metadata, sink).getPublishedCheckpointId());
  }

  /** Returns whether both have the same checkpoints and progress. It is fast if nothing changed. */
  public static boolean hasSameOutput(ClusterMetadata left, ClusterMetadata right) {
    return left.getPublishedCheckpointId() == right.getPublishedCheckpointId()
        && left.getOutput().equals(right.getOutput())
        && left.getCheckpointsList().equals(right.getCheckpointsList());
  }

  /** Returns the sinks that lack their output of {@code checkpoint}, in name order. */
  public static List<String> listWaitingSinks(
      ClusterMetadata metadata, CompletedCheckpoint checkpoint) {
    return checkpoint.getRecordCountsBySinkMap().keySet().stream()
        .flatMap(OutputQueries::listReceivers)
        .filter(sink -> getPublishedCheckpointId(metadata, sink) < checkpoint.getCheckpointId())
        .sorted()
        .toList();
  }

  /** Returns the sinks that receive the records that are stored under {@code outputName}. */
  public static Stream<String> listReceivers(String outputName) {
    return outputName.equals(OutputRecords.REJECTED_SINK)
        ? Stream.of(outputName, DEAD_LETTER_SINK)
        : Stream.of(outputName);
  }

  public static long countUnpublishedRecords(
      ClusterMetadata metadata, CompletedCheckpoint checkpoint) {
    if (checkpoint.getCheckpointId() <= metadata.getPublishedCheckpointId()) {
      return 0;
    }
    if (checkpoint.getRecordCountsBySinkCount() == 0) {
      return checkpoint.getOutputRecordCount();
    }
    List<String> waitingSinks = listWaitingSinks(metadata, checkpoint);
    return checkpoint.getRecordCountsBySinkMap().entrySet().stream()
        .filter(output -> listReceivers(output.getKey()).anyMatch(waitingSinks::contains))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Returns the number of records that {@code manifest} holds for each sink. */
  public static Map<String, Long> countOutput(Manifest manifest) {
    Map<String, Long> counts = new TreeMap<>();
    for (CheckpointObject object : manifest.getObjectsList()) {
      object
          .getOutputsList()
          .forEach(output -> counts.merge(output.getSink(), output.getRecordCount(), Long::sum));
    }
    return counts;
  }

  /** Returns the resubmissions that the latest checkpoint does not reflect entirely. */
  public static List<Resubmission> listPendingResubmissions(ClusterMetadata metadata) {
    return Resubmissions.listPending(
        metadata.getOutput().getResubmissionsList(), metadata.getInput().getResubmission());
  }

  /**
   * Returns the resubmission position of {@code restored} once it becomes checkpoint {@code
   * checkpointId}. Later resubmissions run again, without the records whose input is read again.
   */
  public static ResubmissionPosition computeRestoredPosition(
      ClusterMetadata metadata, Manifest restored, long checkpointId) {
    boolean isOwn = restored.getClusterId().equals(metadata.getClusterId());
    ResubmissionPosition.Builder position =
        isOwn
            ? restored.getInput().getResubmission().toBuilder()
            : ResubmissionPosition.newBuilder()
                .setSequence(metadata.getOutput().getCatalogVersion() + 1);
    long restoredId = isOwn ? restored.getCheckpointId() : 0;
    if (restoredId < MetadataQueries.getDurableCheckpointId(metadata).value()) {
      position
          .addSupersededBuilder()
          .setAfterCheckpointId(restoredId)
          .setBeforeCheckpointId(checkpointId);
    }
    return position.build();
  }

  /** Returns whether a restore of {@code restored} would need a resubmission that has expired. */
  public static boolean hasExpiredResubmissions(ClusterMetadata metadata, Manifest restored) {
    return restored.getClusterId().equals(metadata.getClusterId())
        && metadata.getOutput().getExpiredResubmissionSequence()
            >= Math.max(1, restored.getInput().getResubmission().getSequence());
  }
}
