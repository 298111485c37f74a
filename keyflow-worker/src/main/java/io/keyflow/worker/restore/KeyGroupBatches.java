package io.keyflow.worker.restore;

import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.operators.StateExporter;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.DetachedKeyGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Rebuilds a stage's key groups as a worker would, with one batch in memory at a time. */
public record KeyGroupBatches(CheckpointReader reader, String stageName, StateExporter exporter) {
  private static final long BATCH_SIZE_BYTES = 256L << 20;

  /** Receives key groups in ascending order, which are valid only during the call. */
  @FunctionalInterface
  public interface Visitor {
    void visitKeyGroups(List<DetachedKeyGroup> keyGroups) throws IOException;
  }

  public List<BitSet> listBatches() {
    long batchCount = reader.getManifest().getStateBytes() / BATCH_SIZE_BYTES + 1;
    int batchLength = (int) Math.ceilDiv(KeyGroups.COUNT, batchCount);
    List<BitSet> batches = new ArrayList<>();
    for (int start = 0; start < KeyGroups.COUNT; start += batchLength) {
      var batch = new BitSet();
      batch.set(start, Math.min(start + batchLength, KeyGroups.COUNT));
      batches.add(batch);
    }
    return batches;
  }

  /** Visits no key group unless all of {@code batch} are intact. Returns their stored size. */
  public long scanBatch(BitSet batch, Visitor visitor) throws IOException {
    Map<Integer, DetachedKeyGroup> keyGroups = new TreeMap<>();
    long[] storedBytes = {0};
    try {
      reader.readState(
          stageName,
          batch,
          (checkpointId, entry, content) -> {
            storedBytes[0] += entry.storedSizeBytes();
            keyGroups
                .computeIfAbsent(entry.keyGroup(), exporter::createDetachedKeyGroup)
                .applyBlock(checkpointId, content, entry.rawSizeBytes());
          });
      visitor.visitKeyGroups(List.copyOf(keyGroups.values()));
      return storedBytes[0];
    } finally {
      keyGroups.values().forEach(DetachedKeyGroup::close);
    }
  }
}
