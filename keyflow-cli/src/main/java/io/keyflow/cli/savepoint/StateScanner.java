package io.keyflow.cli.savepoint;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.SegmentCopier;
import io.keyflow.operators.StateExporter;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.restore.KeyGroupBatches;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds every key group of a checkpoint as a worker would, which verifies it, and optionally
 * exports it. Only one batch of key groups is in memory at a time.
 */
final class StateScanner {

  private final CheckpointReader reader;
  private final @Nullable OutputStream export;

  StateScanner(CheckpointReader reader, @Nullable OutputStream export) {
    this.reader = reader;
    this.export = export;
  }

  /** Returns the stored size of the blocks that it has read. */
  long scanStages() throws IOException {
    long storedBytes = 0;
    OutputStream output = export;
    byte[] schema = reader.getManifest().getJob().getSchema().toByteArray();
    for (StageSchema stage : JobSchema.fromBytes(schema).stages()) {
      var exporter = new StateExporter(stage, new SecureRandom().nextLong());
      var batches = new KeyGroupBatches(reader, stage.name(), exporter);
      for (BitSet batch : batches.listBatches()) {
        storedBytes +=
            batches.scanBatch(
                batch,
                keyGroup -> {
                  for (SegmentUsage segment : keyGroup.listSegments()) {
                    reader.checkSegmentListed(segment);
                  }
                  if (output != null) {
                    exporter.exportKeyGroup(
                        keyGroup, reader::readSegment, line -> writeLine(output, line));
                  }
                });
      }
    }
    if (output == null) {
      new SegmentCopier(
              reader.getStore(), reader.getManifest(), Thread.ofPlatform().daemon()::start, _ -> {})
          .verifySegments();
    }
    return storedBytes;
  }

  private static void writeLine(OutputStream output, byte[] line) {
    try {
      output.write(line);
      output.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
