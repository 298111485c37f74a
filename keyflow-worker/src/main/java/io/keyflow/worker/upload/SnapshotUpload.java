package io.keyflow.worker.upload;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.TaggedOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Writes one snapshot as one checkpoint object, in steps between which the caller can pause.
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

  private record Block(int sizeBytes, BlockWriter writer) {}

  final WorkerSnapshot snapshot;
  private final String objectName;
  private final List<BlockOrder> blockOrders;
  private final Queue<Block> blocks = new ArrayDeque<>();
  private @Nullable CheckpointObjectWriter writer;
  private long totalBytes;
  private long writtenBytes;
  private Optional<CheckpointObject> object = Optional.empty();
  private volatile boolean isCancelled;

  /** {@code blockOrders} has an element for each stage. */
  SnapshotUpload(WorkerSnapshot snapshot, String objectName, List<BlockOrder> blockOrders) {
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
  boolean writeNextBlocks(CheckpointStore store, JobGraph graph) throws IOException {
    boolean hasMoreBlocks = false;
    try {
      hasMoreBlocks = writeStep(store, graph);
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

  private boolean writeStep(CheckpointStore store, JobGraph graph) throws IOException {
    checkNotCancelled();
    if (writer == null) {
      listStateBlocks(graph);
      listOutputBlocks(graph);
      if (blocks.isEmpty()) {
        return false;
      }
      totalBytes = blocks.stream().mapToLong(Block::sizeBytes).sum();
      writer = new CheckpointObjectWriter(store, objectName, snapshot.checkpointId().value());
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

  private void listStateBlocks(JobGraph graph) {
    for (int stageIndex = 0; stageIndex < snapshot.stages().size(); stageIndex++) {
      String stage = graph.stages().get(stageIndex).name();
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

  /** Adjacent blocks of a sink share one ranged read. The sort is stable. */
  private void listOutputBlocks(JobGraph graph) {
    for (TaggedOutput output :
        snapshot.outputs().stream()
            .sorted(Comparator.comparingInt(tagged -> tagged.block().sinkIndex()))
            .toList()) {
      OutputBlock block = output.block();
      String sink =
          block.hasRejectedRecords()
              ? OutputRecords.REJECTED_SINK
              : graph.sinks().get(block.sinkIndex()).name();
      blocks.add(
          new Block(
              block.records().length,
              objectWriter ->
                  objectWriter.writeOutputBlock(
                      sink,
                      output.checkpointId().value(),
                      block.recordCount(),
                      BlockContent.wrapArray(block.records()),
                      block.records().length)));
    }
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      throw new CancellationException("The upload of " + objectName + " was cancelled");
    }
  }
}
