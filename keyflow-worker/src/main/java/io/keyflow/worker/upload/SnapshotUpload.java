package io.keyflow.worker.upload;

import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.BlockEntry;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.ObjectPart;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.TaggedOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Writes one snapshot, and any parts of other workers, as one checkpoint object, in steps between
 * which the caller can pause.
 *
 * <p>Thread ownership: one blocking thread at a time writes; any thread may cancel.
 */
final class SnapshotUpload {
  /** The uncompressed size of one step. */
  private static final long STEP_BYTES = 4 << 20;

  @FunctionalInterface
  private interface BlockWriter {
    void writeTo(CheckpointObjectWriter writer) throws IOException;
  }

  /** Opens the destination of the object. */
  @FunctionalInterface
  interface ObjectOpener {
    ObjectUpload openObject(String name) throws IOException;
  }

  /** The destination of the worker's own state blocks, which are stored in {@code objectName}. */
  record Copy(ObjectUpload destination, String objectName) {}

  private record Block(int sizeBytes, BlockWriter writer) {}

  private record SinkBlock(String sink, long barrierCheckpointId, Block block) {}

  final WorkerSnapshot snapshot;

  /** The other workers whose parts the object has. */
  final List<Long> includedIncarnations;

  private final String objectName;
  private final Copy copy;
  private final List<ObjectPart> parts;
  private final List<BlockOrder> blockOrders;
  private final Queue<Block> blocks = new ArrayDeque<>();
  private @Nullable CheckpointObjectWriter writer;
  private long totalBytes;
  private long writtenBytes;
  private Optional<CheckpointObject> object = Optional.empty();
  private volatile boolean isCancelled;

  /**
   * {@code parts} are by their senders, in the order of writing. {@code blockOrders} has an element
   * for each stage.
   */
  SnapshotUpload(
      WorkerSnapshot snapshot,
      SequencedMap<Long, ObjectPart> parts,
      String objectName,
      Copy copy,
      List<BlockOrder> blockOrders) {
    this.copy = copy;
    this.parts = List.copyOf(parts.values());
    includedIncarnations = List.copyOf(parts.keySet());
    this.blockOrders = blockOrders;
    this.snapshot = snapshot;
    this.objectName = objectName;
  }

  /** Makes {@link #writeNextBlocks} fail before its next block. */
  void cancel() {
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  /** Returns whether the upload is finished. Closes the snapshot then, and on a failure. */
  boolean writeNextBlocks(ObjectOpener opener) throws IOException {
    boolean hasMoreBlocks = false;
    try {
      hasMoreBlocks = writeStep(opener);
      return !hasMoreBlocks;
    } finally {
      if (!hasMoreBlocks) {
        try (snapshot;
            CheckpointObjectWriter _ = writer) {
          blocks.clear();
        }
      }
    }
  }

  double getWrittenFraction() {
    return (double) writtenBytes / totalBytes;
  }

  /** Returns the durable object of a finished upload, or empty if the snapshot has no block. */
  Optional<CheckpointObject> getObject() {
    return object;
  }

  private boolean writeStep(ObjectOpener opener) throws IOException {
    checkNotCancelled();
    if (writer == null) {
      listStateBlocks();
      boolean hasStateBlocks = !blocks.isEmpty();
      if (hasStateBlocks) {
        blocks.add(new Block(0, CheckpointObjectWriter::finishCopy));
      }
      List<SinkBlock> sinkBlocks = listOutputBlocks();
      listCopiedBlocks(sinkBlocks);
      // Adjacent blocks of a sink share one ranged read. The sort is stable.
      sinkBlocks.sort(
          Comparator.comparing(SinkBlock::sink).thenComparingLong(SinkBlock::barrierCheckpointId));
      sinkBlocks.forEach(sinkBlock -> blocks.add(sinkBlock.block()));
      if (blocks.isEmpty()) {
        return false;
      }
      totalBytes = blocks.stream().mapToLong(Block::sizeBytes).sum();
      writer =
          new CheckpointObjectWriter(
              opener.openObject(objectName), objectName, snapshot.checkpointId().value());
      if (hasStateBlocks) {
        writer.startCopy(copy.destination(), copy.objectName());
      }
    }
    for (long endBytes = writtenBytes + STEP_BYTES; !blocks.isEmpty(); ) {
      if (writtenBytes >= endBytes) {
        return true;
      }
      checkNotCancelled();
      Block block = blocks.remove();
      block.writer().writeTo(writer);
      writtenBytes += block.sizeBytes();
    }
    object = Optional.of(writer.commitObject());
    return false;
  }

  private void listStateBlocks() {
    for (int stageIndex = 0; stageIndex < snapshot.stages().size(); stageIndex++) {
      String stage = snapshot.stageNames().get(stageIndex);
      List<SnapshotBlock> stageBlocks =
          snapshot.stages().get(stageIndex).stream()
              .flatMap(task -> task.getBlocks().stream())
              .toList();
      blockOrders
          .get(stageIndex)
          .sortBlocks(snapshot.checkpointId(), stageBlocks)
          .forEach(
              block ->
                  blocks.add(
                      new Block(
                          block.getSizeBytes(),
                          objectWriter ->
                              objectWriter.writeStateBlock(
                                  stage,
                                  block.getKeyGroup(),
                                  block.isSelfContained(),
                                  block::copyTo,
                                  block.getSizeBytes()))));
    }
  }

  private void listCopiedBlocks(List<SinkBlock> sinkBlocks) throws IOException {
    for (ObjectPart part : parts) {
      for (BlockEntry entry : part.listBlocks()) {
        var block =
            new Block(entry.rawSizeBytes(), objectWriter -> objectWriter.copyBlock(part, entry));
        if (entry.kind() == BlockEntry.Kind.OUTPUT) {
          sinkBlocks.add(new SinkBlock(entry.name(), entry.barrierCheckpointId(), block));
        } else {
          blocks.add(block);
        }
      }
    }
  }

  private List<SinkBlock> listOutputBlocks() {
    List<SinkBlock> sinkBlocks = new ArrayList<>();
    for (TaggedOutput output : snapshot.outputs()) {
      OutputBlock block = output.block();
      String sink = output.sink();
      BlockWriter blockWriter =
          objectWriter ->
              objectWriter.writeOutputBlock(
                  sink,
                  output.checkpointId().value(),
                  block.recordCount(),
                  BlockContent.wrapArray(block.records()),
                  block.records().length);
      sinkBlocks.add(
          new SinkBlock(
              sink, output.checkpointId().value(), new Block(block.records().length, blockWriter)));
    }
    return sinkBlocks;
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      throw new CancellationException("The upload of " + objectName + " was cancelled");
    }
  }
}
