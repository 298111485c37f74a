package io.keyflow.worker.restore;

import io.keyflow.checkpoint.BlockStreamConsumer;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.CheckpointReader.ChainLink;
import io.keyflow.protocol.assignment.KeyGroupSets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The blocks that a {@link LoadBatch} needs from one object. Used by one thread at a time. */
final class ObjectRead {
  /**
   * For an object up to this size, a request for the index costs more than the bytes that it saves.
   */
  private static final long MAX_WHOLE_OBJECT_BYTES = 1 << 20;

  private static final double MIN_WHOLE_OBJECT_FRACTION = 0.25;

  private final CheckpointObjectReader reader;
  private final String stage;
  private final BitSet keyGroups;
  private final boolean readsWholeObject;
  private long sizeBytes;
  private @Nullable CheckpointObjectReader prefetched;

  ObjectRead(CheckpointObjectReader reader, String stage, ChainLink link) {
    this.reader = reader;
    this.stage = stage;
    this.keyGroups = link.keyGroups();
    sizeBytes = link.object().getSizeBytes();
    int blockCount =
        link.object().getStagesList().stream()
            .mapToInt(blocks -> KeyGroupSets.countKeyGroups(blocks.getKeyGroups()))
            .sum();
    readsWholeObject =
        sizeBytes <= MAX_WHOLE_OBJECT_BYTES
            && keyGroups.cardinality() >= MIN_WHOLE_OBJECT_FRACTION * blockCount;
  }

  /** Returns whether {@link #readIndex} must precede the other calls. */
  boolean needsIndex() {
    return !readsWholeObject;
  }

  void readIndex() throws IOException {
    sizeBytes =
        CheckpointObjectReader.countTransferredBytes(reader.findStateBlocks(stage, keyGroups));
  }

  /** Returns the heap that {@link #prefetchBlocks} needs. */
  long getSizeBytes() {
    return sizeBytes;
  }

  void prefetchBlocks() throws IOException {
    prefetched =
        readsWholeObject
            ? reader.prefetchObject()
            : reader.prefetchBlocks(reader.findStateBlocks(stage, keyGroups));
  }

  /**
   * Passes every block to {@code consumer}. Blocks that are not prefetched stream from the store.
   */
  void deliverBlocks(BlockStreamConsumer consumer) {
    CheckpointObjectReader source = prefetched == null ? reader : prefetched;
    prefetched = null;
    try {
      source.readStateBlocks(stage, keyGroups, consumer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
