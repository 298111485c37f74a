package io.keyflow.cli.savepoint;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.operators.StateExporter;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.DetachedKeyGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds every key group of a checkpoint as a worker would, which verifies it, and optionally
 * exports it. Only one batch of key groups is in memory at a time.
 */
final class StateScanner {
  private static final long BATCH_SIZE_BYTES = 256L << 20;

  private final CheckpointReader reader;
  private final @Nullable OutputStream export;
  private long storedBytes;

  StateScanner(CheckpointReader reader, @Nullable OutputStream export) {
    this.reader = reader;
    this.export = export;
  }

  /** Returns the stored size of the blocks that it has read. */
  long scanStages() throws IOException {
    Manifest manifest = reader.getManifest();
    long batchCount = manifest.getStateBytes() / BATCH_SIZE_BYTES + 1;
    int batchLength = (int) Math.ceilDiv(KeyGroups.COUNT, batchCount);
    for (StageSchema stage :
        JobSchema.fromBytes(manifest.getJob().getSchema().toByteArray()).stages()) {
      var exporter = new StateExporter(stage, new SecureRandom().nextLong());
      for (int start = 0; start < KeyGroups.COUNT; start += batchLength) {
        var batch = new BitSet();
        batch.set(start, Math.min(start + batchLength, KeyGroups.COUNT));
        scanBatch(stage.name(), batch, exporter);
      }
    }
    return storedBytes;
  }

  private void scanBatch(String stageName, BitSet batch, StateExporter exporter)
      throws IOException {
    Map<Integer, DetachedKeyGroup> keyGroups = new TreeMap<>();
    try {
      reader.readState(
          stageName,
          batch,
          (checkpointId, entry, content) -> {
            storedBytes += entry.storedSizeBytes();
            keyGroups
                .computeIfAbsent(entry.keyGroup(), exporter::createDetachedKeyGroup)
                .applyBlock(checkpointId, content, entry.rawSizeBytes());
          });
      OutputStream output = export;
      if (output != null) {
        keyGroups
            .values()
            .forEach(
                keyGroup -> exporter.exportKeyGroup(keyGroup, line -> writeLine(output, line)));
      }
    } finally {
      keyGroups.values().forEach(DetachedKeyGroup::close);
    }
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
