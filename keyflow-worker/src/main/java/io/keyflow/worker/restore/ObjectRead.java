package io.keyflow.worker.restore;

import io.keyflow.checkpoint.BlockEntry;
import io.keyflow.checkpoint.BlockStreamConsumer;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.CheckpointReader.ChainLink;
import io.keyflow.protocol.assignment.KeyGroupSets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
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

  /** Null if {@link #reader} reads the store. */
  private final @Nullable Consumer<Exception> copyRejecter;

  private long sizeBytes;
  private @Nullable CheckpointObjectReader prefetched;

  ObjectRead(CheckpointObjectReader reader, String stage, ChainLink link) {
    this.reader = reader;
    this.stage = stage;
    this.keyGroups = link.keyGroups();
    copyRejecter = null;
    sizeBytes = link.object().getSizeBytes();
    int blockCount =
        link.object().getStagesList().stream()
            .mapToInt(blocks -> KeyGroupSets.countKeyGroups(blocks.getKeyGroups()))
            .sum();
    readsWholeObject =
        sizeBytes <= MAX_WHOLE_OBJECT_BYTES
            && keyGroups.cardinality() >= MIN_WHOLE_OBJECT_FRACTION * blockCount;
  }

  private ObjectRead(
      CheckpointObjectReader copy,
      String stage,
      BitSet keyGroups,
      long sizeBytes,
      Consumer<Exception> copyRejecter) {
    this.reader = copy;
    this.stage = stage;
    this.keyGroups = keyGroups;
    this.sizeBytes = sizeBytes;
    this.copyRejecter = copyRejecter;
    readsWholeObject = false;
  }

  /**
   * Returns the read of those blocks of {@code link} that {@code copy} has, and removes their key
   * groups from {@code link}. Performs no I/O, since the copy's index has been read.
   */
  static ObjectRead takeCopiedBlocks(
      CheckpointObjectReader copy, String stage, ChainLink link, Consumer<Exception> copyRejecter) {
    var copied = new BitSet();
    long sizeBytes = 0;
    try {
      for (BlockEntry entry : copy.readIndex()) {
        if (link.keyGroups().get(entry.keyGroup()) && entry.name().equals(stage)) {
          copied.set(entry.keyGroup());
          sizeBytes += entry.storedSizeBytes();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    link.keyGroups().andNot(copied);
    return new ObjectRead(copy, stage, copied, sizeBytes, copyRejecter);
  }

  boolean readsStore() {
    return copyRejecter == null;
  }

  /** Returns whether {@link #readIndex} must precede the other calls. */
  boolean needsIndex() {
    return readsStore() && !readsWholeObject;
  }

  void readIndex() throws IOException {
    sizeBytes =
        CheckpointObjectReader.countTransferredBytes(reader.findStateBlocks(stage, keyGroups));
  }

  /** Returns the bytes to read, which is also the heap that {@link #prefetchBlocks} needs. */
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
   * Passes every block to {@code consumer}. Blocks that are not prefetched are streamed.
   *
   * @throws CancellationException if a copy has failed, so that the batch starts again without it
   */
  void deliverBlocks(BlockStreamConsumer consumer) {
    CheckpointObjectReader source = prefetched == null ? reader : prefetched;
    prefetched = null;
    try {
      source.readStateBlocks(stage, keyGroups, consumer);
    } catch (IOException | RuntimeException e) {
      if (copyRejecter != null) {
        copyRejecter.accept(e);
        throw new CancellationException();
      }
      throw e instanceof IOException failure
          ? new UncheckedIOException(failure)
          : (RuntimeException) e;
    }
  }
}
