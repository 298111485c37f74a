package io.keyflow.coordinator.output;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The unpublished output that earlier attempts have for other sinks. A sink that was renamed, or
 * has taken another's URI, must not overtake what an earlier job wrote for that destination (M3).
 * Immutable.
 */
final class SinkPredecessors {
  /** All checkpoints of one attempt have the same job, so one manifest stands for them. */
  private record WaitingOutput(String manifestName, Map<String, Long> firstIdsBySink) {}

  private final String sinkName;
  private final List<WaitingOutput> outputs;

  private SinkPredecessors(String sinkName, List<WaitingOutput> outputs) {
    this.sinkName = sinkName;
    this.outputs = outputs;
  }

  static SinkPredecessors listPredecessors(
      ClusterMetadata metadata, String sinkName, CompletedCheckpoint next) {
    Map<Long, WaitingOutput> outputsByAttempt = new TreeMap<>();
    for (CompletedCheckpoint earlier : metadata.getCheckpointsList()) {
      if (earlier.getAttempt() >= next.getAttempt()) {
        continue;
      }
      for (String other : OutputQueries.listWaitingSinks(metadata, earlier)) {
        if (!other.equals(sinkName) && isSinkOfJob(other) && isSinkOfJob(sinkName)) {
          outputsByAttempt
              .computeIfAbsent(
                  earlier.getAttempt(),
                  _ -> new WaitingOutput(earlier.getManifestName(), new TreeMap<>()))
              .firstIdsBySink()
              .putIfAbsent(other, earlier.getCheckpointId());
        }
      }
    }
    return new SinkPredecessors(sinkName, List.copyOf(outputsByAttempt.values()));
  }

  boolean isEmpty() {
    return outputs.isEmpty();
  }

  /** Describes output that must be published before that of {@code next}. Blocks. */
  Optional<String> describeEarlierOutput(CheckpointStore store, CompletedCheckpoint next)
      throws IOException {
    var manifests = new ManifestStore(store);
    Manifest manifest = manifests.readStoredManifest(next.getManifestName());
    String uri = manifest.getSinkUrisMap().get(sinkName);
    if (uri == null) {
      return Optional.empty();
    }
    for (WaitingOutput output : outputs) {
      Manifest earlier = manifests.readStoredManifest(output.manifestName());
      boolean isSameJob =
          earlier.getJob().getFingerprint().equals(manifest.getJob().getFingerprint())
              && earlier.getSinkUrisMap().equals(manifest.getSinkUrisMap());
      for (Map.Entry<String, Long> other : output.firstIdsBySink().entrySet()) {
        if (!isSameJob && uri.equals(earlier.getSinkUrisMap().get(other.getKey()))) {
          return Optional.of(
              "Sink '%s' waits until the earlier job's sink '%s' has published checkpoint %d, because both write to %s."
                  .formatted(sinkName, other.getKey(), other.getValue(), uri));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isSinkOfJob(String name) {
    return !name.equals(OutputRecords.REJECTED_SINK)
        && !name.equals(OutputQueries.DEAD_LETTER_SINK);
  }
}
