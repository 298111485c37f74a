package io.keyflow.coordinator.rejected;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A JSON Lines object with the rejected records of one checkpoint, or with the output that was set
 * aside for one sink. A record's ID names the file and the line.
 *
 * @param sink {@link OutputRecords#REJECTED_SINK} for rejected records
 */
public record RejectedFile(String name, long checkpointId, String sink, long sizeBytes) {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{12,18})(?:-([^/]+))?\\.jsonl");

  public static String getName(String clusterId, long checkpointId, String sink) {
    return getPrefix(clusterId)
        + String.format(Locale.ROOT, "%012d%s.jsonl", checkpointId, formatSink(sink));
  }

  /**
   * Returns the checkpoint up to which the files of {@code sink} are complete. Files that precede
   * every retained checkpoint were published, or copied by a restore of a release up to 0.3.0.
   */
  static long getLastCheckpointId(ClusterMetadata metadata, String sink) {
    long firstRetainedId =
        metadata.getCheckpointsCount() == 0 ? 0 : metadata.getCheckpoints(0).getCheckpointId();
    return Math.max(firstRetainedId - 1, OutputQueries.getPublishedCheckpointId(metadata, sink));
  }

  /** Returns the complete files, in name order. */
  static List<RejectedFile> listFiles(CheckpointStore store, ClusterMetadata metadata)
      throws IOException {
    return listAllFiles(store, metadata.getClusterId()).stream()
        .filter(file -> file.checkpointId() <= getLastCheckpointId(metadata, file.sink()))
        .toList();
  }

  static List<RejectedFile> listAllFiles(CheckpointStore store, String clusterId)
      throws IOException {
    String prefix = getPrefix(clusterId);
    List<RejectedFile> files = new ArrayList<>();
    for (CheckpointStore.ObjectInfo object : store.listAllObjects(prefix)) {
      Matcher matcher = FILE_NAME.matcher(object.name().substring(prefix.length()));
      if (matcher.matches()) {
        long checkpointId = Long.parseLong(requireNonNull(matcher.group(1)));
        String sink = requireNonNullElse(matcher.group(2), OutputRecords.REJECTED_SINK);
        files.add(new RejectedFile(object.name(), checkpointId, sink, object.sizeBytes()));
      }
    }
    return files;
  }

  /** Returns the ID of each record, without its line number. */
  String getIdPrefix() {
    return checkpointId + formatSink(sink) + "-";
  }

  String getKind() {
    return sink.equals(OutputRecords.REJECTED_SINK)
        ? RecordSelection.REJECTED
        : RecordSelection.OUTPUT;
  }

  /** Returns false if the file's name shows that it has no record of {@code selection}. */
  boolean mayMatch(RecordSelection selection) {
    String idPrefix = getIdPrefix();
    // The rejected records of an imported checkpoint can include output of any sink.
    boolean mayMatchKind =
        sink.equals(OutputRecords.REJECTED_SINK)
            ? selection.includesKind(RecordSelection.REJECTED)
                || selection.includesKind(RecordSelection.AMBIGUOUS)
                || selection.includesKind(RecordSelection.OUTPUT)
            : selection.includesKind(RecordSelection.OUTPUT)
                && (selection.sink() == null || selection.sink().equals(sink));
    return mayMatchKind
        && (selection.ids().isEmpty()
            || selection.ids().stream().anyMatch(id -> id.startsWith(idPrefix)));
  }

  private static String getPrefix(String clusterId) {
    return "rejected/" + clusterId + "/";
  }

  private static String formatSink(String sink) {
    return sink.equals(OutputRecords.REJECTED_SINK) ? "" : "-" + sink;
  }
}
