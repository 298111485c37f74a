package io.keyflow.coordinator.output;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Sink;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.config.SinkLookup;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.rejected.LineWriter;
import io.keyflow.coordinator.rejected.RejectedFile;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;

/** Finds the connector that receives a checkpoint's output for a sink. Immutable. */
final class SinkResolver {
  /** Receives the rejected records of a job without a dead-letter sink. */
  private static final Sink NO_DEAD_LETTER_SINK = (_, _) -> (_, _) -> {};

  private final SinkLookup sinks;
  private final Sink rejectedRecordSink;

  /**
   * The optional entry {@link OutputRecords#REJECTED_SINK} of {@code sinks} is the dead-letter
   * sink.
   */
  SinkResolver(CheckpointStore store, SinkLookup sinks) {
    this.sinks = sinks;
    this.rejectedRecordSink =
        (clusterId, sinkName) ->
            (checkpointId, batch) -> {
              // The checkpoint determines the name and the content, so this is idempotent.
              try (var lines =
                  new LineWriter(store, RejectedFile.getName(clusterId, checkpointId, sinkName))) {
                batch.forEachRecord((_, line) -> lines.writeLine(line, line.length));
                lines.commitFile();
              }
            };
  }

  /** A connector, and the names under which it records its progress. */
  record Destination(String clusterId, String outputName, Sink connector) {}

  Destination resolveSink(Manifest manifest, String sinkName) throws IOException {
    boolean isDeadLetterSink = sinkName.equals(OutputQueries.DEAD_LETTER_SINK);
    String outputName = isDeadLetterSink ? OutputRecords.REJECTED_SINK : sinkName;
    Sink connector =
        sinkName.equals(OutputRecords.REJECTED_SINK)
            ? rejectedRecordSink
            : sinks.findSink(manifest, outputName).orElse(null);
    if (connector == null && !isDeadLetterSink) {
      throw new IOException(
          "the job has no sink '%s'. Run the previous job until its output is published"
              .formatted(sinkName));
    }
    return new Destination(
        manifest.getClusterId(), outputName, requireNonNullElse(connector, NO_DEAD_LETTER_SINK));
  }
}
